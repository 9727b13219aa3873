// What is known of one key is a set of attempts. Copies of it merge in any order, to the same result.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/tagged.hpp"
#include "base/time.hpp"
#include "ledger/keys/key.hpp"

namespace seawall::ledger {

/// The version of the roster that opened a term.
using TermNumber = Tagged<struct TermNumberTag, std::uint32_t>;
/// An odd hash of the origin's name, or 0 if that is not known.
using OriginId = Tagged<struct OriginIdTag, std::uint32_t>;

/// It only rises. The numbers are stored.
enum class State : std::uint8_t {
  claimed = 0,
  lost = 1,                ///< It was sent, and no answer came.
  released = 2,            ///< It was never sent, or the application declined it.
  done = 3,                ///< The application answered, but the answer is not stored.
  answered_elsewhere = 4,  ///< There is an answer, which this voter has yet to get.
  answered = 5,
  freed = 6,  ///< It was set aside or replaced, or is a repeat that was told to wait.
};

/// What an owner wants of a voter.
enum class Request : std::uint8_t {
  update,  ///< Store this state.
  claim,
  repeat,  ///< A claim that may stand beside unfinished attempts at the same origin.
  look,
};

/// Added to an attempt's number for an outcome that is put in its place. No run makes so many.
constexpr std::uint64_t kSuccessorStep = std::uint64_t{1} << 48;
/// Added to an attempt's number for the record that says it is superseded. See supersede().
constexpr std::uint64_t kSupersededStep = kSuccessorStep / 2;

/// How often an owner renews the claim of a running request. The shortest retention is five times that.
constexpr Duration kRenewalPeriod = 1min;

/// One gateway's try at sending one keyed request. These very bytes are stored and sent. Its blob is the
/// encrypted answer once it is answered, and while it is open, an encrypted note of which request it is.
struct Attempt {
  Key key{};
  std::uint64_t blob = 0;  ///< Stored, the blob's id. In a message, the size of the blob, which follows.
  std::uint64_t owner_run = 0;
  std::uint64_t number = 0;  ///< Unique within the owner's run.
  TermNumber stamp;          ///< The latest term in which a voter heard of it from an owner.
  std::int32_t time_s = 0;   ///< Of its last change. Stored, the voter's running time. In a message, the age.
  OriginId origin;           ///< An outcome's lacks its lowest bit if it is a failure.
  State state = State::claimed;
  Request request = Request::update;  ///< Only from an owner.
  std::uint8_t binding_size = 0;
  std::array<char, 33> binding_bytes{};

  /// Keyed hashes of the request's content and fields.
  [[nodiscard]] std::string_view binding() const { return {binding_bytes.data(), binding_size}; }
  void set_binding(std::string_view binding) {
    binding_size = binding.copy(binding_bytes.data(), binding_bytes.size());
  }

  [[nodiscard]] bool is_same(const Attempt& other) const {
    return number == other.number && owner_run == other.owner_run;
  }
  /// By an operator, who may correct it, or as the copy of a redirect.
  [[nodiscard]] bool is_supplied() const { return number >= kSuccessorStep; }
  /// It is no attempt, and was made by supersede().
  [[nodiscard]] bool is_supersession() const {
    return state == State::freed && (number & kSupersededStep) != 0;
  }
  [[nodiscard]] bool is_open() const { return state <= State::lost; }
  [[nodiscard]] bool holds_key() const { return state != State::released && state != State::freed; }

  /// Whether it ended with a status for which is_failure() holds. Releases up to 0.5.0 did not record that.
  [[nodiscard]] bool has_failed() const {
    return !is_open() && origin != OriginId() && origin.value % 2 == 0;
  }
  void set_failed(bool has_failed) {
    if (origin != OriginId()) origin.value = has_failed ? origin.value & ~1U : origin.value | 1U;
  }
  [[nodiscard]] OriginId sent_from() const { return has_failed() ? OriginId{origin.value | 1U} : origin; }
};

using Attempts = absl::InlinedVector<Attempt, 2>;

/// Where news of an attempt comes from.
enum class Via : std::uint8_t { owner, log };

/// Returns the set's copy of the attempt if that changed, and otherwise null. The blob is left to the caller.
Attempt* merge_attempt(Attempts& attempts, const Attempt& attempt, Via via = Via::owner);

/// Raises `known` to what another copy of it says. Returns whether that was news.
bool join_attempt(Attempt& known, const Attempt& copy);

/// The record that lets a later attempt go ahead of one without an outcome. It must be stored first. To a
/// voter of 0.5.0 it is an attempt that was freed.
Attempt supersede(const Attempt& attempt);
bool is_superseded(const Attempt& attempt, const Attempts& attempts);

/// The attempt that decides what a repeat is told, or null if the key is free. It does not depend on their
/// order (models/supersede.pml). An outcome leads an open attempt. But a superseded attempt's failure says
/// nothing of the later ones, so it comes last, and its success leads only their failures and open attempts.
const Attempt* leading_attempt(const Attempts& attempts);

/// Whether `later` holds the key, and came so long after that outcome that it may be a new use of the key.
bool reuses_key(const Attempt& later, const Attempt& outcome, const Attempts& attempts, Duration between,
                Duration retention);

/// The open attempt that `outcome` is a copy of or was supplied for, or null.
const Attempt* open_original(const Attempt& outcome, const Attempts& attempts);

/// A copy of the leading attempt, which must exist, under a number that none of these has.
Attempt successor_of(const Attempts& attempts);

/// The origin that has every attempt that holds the key, if an open one leads and a repeat may join them.
std::optional<OriginId> origin_for_repeat(const Attempts& attempts);

}  // namespace seawall::ledger
