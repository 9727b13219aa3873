// One part of a history, with its records joined up: each request with its attempts and receipts, and each
// connection with its attempts and packets. Every check reads this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "lab/checks/health.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::checks {

struct RequestStory {
  const history::Request* request = nullptr;
  std::vector<const history::Attempt*> attempts;
  std::vector<const history::Receipt*> receipts;  ///< Those that the application ran.
  std::vector<const history::Receipt*> declined;

  [[nodiscard]] bool is_clean() const { return request->purpose != history::Purpose::borrowed; }
  /// The attempt that read the application's answer to this request, whole and unchanged, or null.
  [[nodiscard]] const history::Attempt* right_answer() const;
  /// The receipt that this attempt caused and the application ran, or null.
  [[nodiscard]] const history::Receipt* ran_by(const history::Attempt& attempt) const;
  /// The declined receipt whose answer this attempt read, or null.
  [[nodiscard]] const history::Receipt* declining_receipt(const history::Attempt& attempt) const;
  /// The receipt that this attempt caused, run or declined, or null.
  [[nodiscard]] const history::Receipt* receipt_of(const history::Attempt& attempt) const;
  /// The receipt whose answer this attempt read, whole or in part, or null.
  [[nodiscard]] const history::Receipt* answer_read_by(const history::Attempt& attempt) const;
  [[nodiscard]] std::vector<history::Record> evidence() const;
};

struct ConnectionStory {
  const history::Connection* connection = nullptr;
  std::vector<const history::Attempt*> attempts;  ///< In the order of sending.
  std::vector<const history::ClientPacket*> packets;

  [[nodiscard]] bool was_established() const { return connection->established != Instant(); }
  /// When it last read a whole response, if it ever did.
  [[nodiscard]] std::optional<Instant> last_answer() const;
};

/// A whole response that the mesh made itself, to say that the request was not passed on.
bool is_refusal(const history::Attempt& attempt);
/// Over HTTP/2, the mesh has said by REFUSED_STREAM or GOAWAY that it did not take the request up.
bool is_refused_stream(const history::Attempt& attempt);
/// Whether the body read is the whole of the one sent. An error page that names an origin is replaced.
bool is_whole(const history::Attempt& attempt, const history::Receipt& receipt);

struct Run {
  Run(const history::History& recorded, int part);

  template <class Kind>
  [[nodiscard]] const std::vector<Kind>& all() const {
    return history.all<Kind>();
  }
  /// What concerns the whole run is judged once, by the first part.
  [[nodiscard]] bool is_first_part() const { return part == 0; }
  /// From time zero.
  [[nodiscard]] double seconds(Instant at) const { return to_seconds(at - zero); }
  /// The whole second of the run that holds `at`, if one does.
  [[nodiscard]] std::optional<size_t> second_of(Instant at) const;
  [[nodiscard]] std::string site_name(int machine) const;
  [[nodiscard]] int site_of(int machine) const { return machine / setup.site_size; }
  [[nodiscard]] const RequestStory& story_of(const history::Attempt& attempt) const {
    return requests[request_index.at(attempt.request)];
  }

  /// Known once one of its requests has arrived without a detour.
  [[nodiscard]] std::optional<int> gateway_of(const ConnectionStory& story) const;
  /// Its own, or all of them if that is not known.
  [[nodiscard]] std::span<const GatewayHealth> possible_gateways(const ConnectionStory& story) const;
  /// Whether one of those failed or drained between its last answer and its end. No drain explains a timeout.
  [[nodiscard]] bool may_have_lost_gateway(const ConnectionStory& story) const;
  /// "connection 7 from 240.0.0.1:5000 (gateway 2, last through fra)"
  [[nodiscard]] std::string describe(const ConnectionStory& story) const;
  /// Its record, its last requests with their receipts, and the packets since its last answer.
  [[nodiscard]] std::vector<history::Record> evidence(const ConnectionStory& story) const;

  const history::History& history;
  const history::Setup& setup;
  int part;
  Health health;
  Instant zero;
  Instant end;
  size_t length_s = 0;
  std::vector<RequestStory> requests;  ///< In the order that they were due.
  absl::flat_hash_map<std::uint64_t, size_t> request_index;
  std::vector<ConnectionStory> connections;
};

}  // namespace seawall::lab::checks
