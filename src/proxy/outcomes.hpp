// Every answer that the gateway makes up itself, and every way in which a connection ends. Each has a name,
// which clients, logs and metrics all see, and a counter.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/service_counts.hpp"
#include "proxy/http/message.hpp"

namespace seawall::proxy {

enum class Refusal : std::uint8_t {
  malformed,
  bad_key,
  head_too_large,
  unsupported,
  misdirected,
  too_slow,
  blocked,
  rate_limited,
  over_cap,
  slow_down,
  gateway_busy,
  no_application,
  ledger_unavailable,
  out_of_turn,
  key_running,
  key_held,
  key_outcome_lost,
  key_answer_withheld,
  key_in_use,
  key_mismatch,
  outcome_unknown,
  application_timeout,
};
constexpr size_t kRefusalCount = static_cast<size_t>(Refusal::application_timeout) + 1;

std::string_view to_string(Refusal refusal);
/// As the client is told.
std::string_view meaning_of(Refusal refusal);
std::optional<Refusal> refusal_named(std::string_view name);
/// Carries the refusal's name in Seawall-Status and in a JSON body.
Answer answer_for(Refusal refusal);
/// True where the stream cannot be trusted any more, or a later request might overtake this one.
bool closes_connection(Refusal refusal);
/// As against one that says what is wrong with the request or its key.
bool is_for_room(Refusal refusal);
/// Whether it is what a sound mesh tells a client that passes its limit, or repeats a key too soon or
/// wrongly.
bool is_clients_doing(Refusal refusal);
/// Whether its client may take it that this attempt has left the key as it was.
bool implies_unused_key(Refusal refusal);

enum class Ending : std::uint8_t {
  client_closed,
  finished,  ///< By a refusal, a drain or the client's wish, after a whole answer.
  broken,
  tls_failed,
  answer_cut,
  idle,
  silent,     ///< It never began a request.
  stalled,    ///< It stopped in the middle of a message, which a dead path also causes.
  trickling,  ///< It kept a request open with a byte now and then.
  flooding,   ///< It kept ignoring refusals.
  banned,
  evicted,     ///< To make room for other sources.
  overloaded,  ///< Its worker could not begin its handshake in time.
  refused,     ///< A passthrough connection that reached no application.
};
constexpr size_t kEndingCount = static_cast<size_t>(Ending::refused) + 1;

std::string_view to_string(Ending ending);
/// Whether the other end may take what it has been sent as complete.
constexpr bool is_orderly(Ending ending) {
  return ending == Ending::client_closed || ending == Ending::finished || ending == Ending::idle;
}

/// All counters in plain arrays, so that they cross from a shard as bytes.
class Counters {
 public:
  static constexpr size_t kFirstRefusal = 14;

  /// Answers of the application, by the first digit of their status.
  std::uint64_t& answers(int status_class) { return values[status_class - 2]; }
  std::uint64_t& replays() { return values[4]; }
  /// Answers in which an address was hidden.
  std::uint64_t& masked() { return values[5]; }
  /// Requests of other gateways' clients.
  std::uint64_t& guests() { return values[6]; }
  /// Detours from which neither an answer nor a refusal came back.
  std::uint64_t& lost_detours() { return values[7]; }
  /// Replays of a status that asks for a retry. Null for any other status.
  std::uint64_t* futile_retries(int status) {
    return status == 429 ? &values[8] : status == 503 ? &values[9] : nullptr;
  }
  /// Clients' connections that ended before any request, or for trickling one.
  std::uint64_t& unused_connections() { return values[10]; }
  /// Of passthrough connections, in both directions.
  std::uint64_t& passed_bytes() { return values[11]; }
  /// Requests that an application turned away over HTTP/2, and so never ran.
  std::uint64_t& refused_streams() { return values[12]; }
  std::uint64_t& lost_log_lines() { return values[13]; }
  std::uint64_t& refusals(Refusal refusal) { return values[kFirstRefusal + static_cast<size_t>(refusal)]; }
  std::uint64_t& endings(Ending ending) {
    return values[kFirstRefusal + kRefusalCount + static_cast<size_t>(ending)];
  }
  /// The refusals that are sent as 503.
  [[nodiscard]] std::uint64_t unavailable() const;

  ServiceCounts& service(std::string_view name);

  struct OfService {
    std::uint64_t name_hash = 0;  ///< 0 while the place is free.
    ServiceCounts counts;
  };

  std::array<std::uint64_t, kFirstRefusal + kRefusalCount + kEndingCount> values{};
  std::array<OfService, 64> services{};  ///< As many as a mesh may have.
};

}  // namespace seawall::proxy
