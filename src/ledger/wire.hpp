// A ledger message is a kind byte and a body. What is sent for every key is plain structs,
// which cost no allocation:
//
//   batch   BatchHead, then attempts: updates first, then asks
//   reply   ReplyHead, then for each ask a Vote and its rivals
//   receipt the serial of a reach that the keeper has stored
//
// An attempt is followed by its blob. The other bodies are protocol buffers. A batch may have several
// replies.
#pragma once

#include <bit>
#include <cstring>
#include <utility>

#include "ledger/attempt.hpp"

namespace seawall::ledger {

static_assert(std::endian::native == std::endian::little);

/// A batch or a reply ends with the item that takes it past this.
constexpr size_t kMessageBytes = 1 << 20;

enum class Kind : std::uint8_t {
  batch,
  reply,
  roster,
  health,
  inquiry,
  pull,
  page,
  survey,
  survey_reply,
  sightings,
  reach,
  reaches,
  receipt,
  briefing,
  tally,
  packed_roster
};

struct Envelope {
  Kind kind;
  std::string_view body;
};

inline std::string header_for(Kind kind) {
  return {static_cast<char>(kind)};
}

std::string wrap(Kind kind, const auto& message) {
  std::string bytes = header_for(kind);
  message.AppendToString(&bytes);
  return bytes;
}

inline std::optional<Envelope> unwrap(std::string_view bytes) {
  if (bytes.empty()) return std::nullopt;
  return Envelope{static_cast<Kind>(bytes[0]), bytes.substr(1)};
}

template <class Message>
std::optional<Message> parse(std::string_view body) {
  Message message;
  if (!message.ParseFromArray(body.data(), static_cast<int>(body.size()))) return std::nullopt;
  return message;
}

struct BatchHead {
  std::uint64_t id = 0;
  std::uint64_t owner_run = 0;
};

struct ReplyHead {
  BatchHead batch;  ///< A slow voter may answer when the owner has restarted and uses the same numbers.
  std::uint64_t voter_run = 0;  ///< 0 if its disk has failed, so that it stored nothing.
};

struct Vote {
  enum class Kind : std::uint32_t { abstain, yes, no };

  std::uint64_t number = 0;
  TermNumber term;      ///< In which it was asked. A voter that is in another abstains.
  TermNumber complete;  ///< The voter has every claim that won before this term.
  Kind kind = Kind::abstain;
  std::uint32_t rivals = 0;  ///< The key's other attempts. The leading one brings its answer.
};

template <class Struct>
void put(std::string& out, const Struct& value) {
  static_assert(std::has_unique_object_representations_v<Struct>);
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

/// Removes it from the front of `in`, if it is all there.
template <class Struct>
std::optional<Struct> take(std::string_view& in) {
  if (in.size() < sizeof(Struct)) return std::nullopt;
  Struct value;
  std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
  in.remove_prefix(sizeof value);
  return value;
}

struct Item {
  Attempt attempt;
  std::string_view blob;
};

inline void put_item(std::string& out, Attempt attempt, std::string_view blob = {}) {
  attempt.blob = blob.size();
  put(out, attempt);
  out.append(blob);
}

/// An ask has no age. That field has the size of the longest answer that its vote may bring, or 0 for any.
inline Attempt with_answer_limit(Attempt ask, std::int32_t bytes) {
  ask.time_s = bytes;
  return ask;
}
inline bool may_bring(const Attempt& ask, std::string_view answer) {
  return ask.time_s == 0 || std::cmp_less_equal(answer.size(), ask.time_s);
}

/// In place of a longer answer, a vote offers it: the rival is marked as a look, and its blob is the size.
inline void put_offer(std::string& out, Attempt rival, std::uint32_t answer_bytes) {
  rival.request = Request::look;
  std::string size;
  put(size, answer_bytes);
  put_item(out, rival, size);
}
inline std::uint32_t offered_bytes(Item rival) {
  return rival.attempt.request == Request::look ? take<std::uint32_t>(rival.blob).value_or(0) : 0;
}

/// Nothing at the end, or at one that is malformed.
inline std::optional<Item> take_item(std::string_view& in) {
  constexpr size_t kMaxBlobBytes = size_t{2} << 20;
  const auto attempt = take<Attempt>(in);
  if (!attempt || attempt->blob > std::min(in.size(), kMaxBlobBytes) || attempt->state > State::freed ||
      attempt->request > Request::look || attempt->binding_size > attempt->binding_bytes.size() ||
      attempt->time_s < 0)
    return std::nullopt;
  const Item item{*attempt, in.substr(0, attempt->blob)};
  in.remove_prefix(item.blob.size());
  return item;
}

}  // namespace seawall::ledger
