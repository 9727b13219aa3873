#include "lab/checks/run.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

namespace seawall::lab::checks {

using history::Attempt;
using history::ClientPacket;
using history::Ending;
using history::Receipt;

namespace {

constexpr size_t kMostRecordsOfAKind = 12;

template <class Kind>
void append_last(std::vector<history::Record>& evidence, const std::vector<const Kind*>& records) {
  for (const Kind* record : std::span(records).last(std::min(records.size(), kMostRecordsOfAKind)))
    evidence.emplace_back(*record);
}

template <class Value>
const Receipt* find_receipt(const std::vector<const Receipt*>& receipts, Value value,
                            Value Receipt::* field) {
  const auto found = std::ranges::find(receipts, value, field);
  return found == receipts.end() ? nullptr : *found;
}

std::optional<Instant> time_of(const history::History& history, history::Phase phase) {
  const auto found = std::ranges::find(history.all<history::Milestone>(), phase, &history::Milestone::phase);
  return found == history.all<history::Milestone>().end() ? std::nullopt : std::optional(found->at);
}

void join_requests(Run& run) {
  run.requests.reserve(run.all<history::Request>().size());
  run.request_index.reserve(run.requests.capacity());
  for (const history::Request& request : run.all<history::Request>()) {
    if (run.request_index.emplace(request.id, run.requests.size()).second) run.requests.push_back({&request});
  }
  for (const Attempt& attempt : run.all<Attempt>()) {
    const auto found = run.request_index.find(attempt.request);
    if (found != run.request_index.end()) run.requests[found->second].attempts.push_back(&attempt);
  }
  for (const Receipt& receipt : run.all<Receipt>()) {
    const auto found = run.request_index.find(receipt.request);
    if (found == run.request_index.end()) continue;
    RequestStory& story = run.requests[found->second];
    (receipt.declined ? story.declined : story.receipts).push_back(&receipt);
  }
}

void join_connections(Run& run) {
  absl::flat_hash_map<std::uint64_t, size_t> by_id;
  // Ports are used again. Each list is in the order of ending.
  absl::flat_hash_map<std::pair<IpAddress, std::uint16_t>, std::vector<size_t>> by_endpoint;
  for (const history::Connection& connection : run.all<history::Connection>()) {
    by_id[connection.id] = run.connections.size();
    by_endpoint[{connection.client.address, connection.client.port}].push_back(run.connections.size());
    run.connections.push_back({&connection});
  }
  for (const Attempt& attempt : run.all<Attempt>()) {
    const auto found = by_id.find(attempt.connection);
    if (found != by_id.end() && run.request_index.contains(attempt.request))
      run.connections[found->second].attempts.push_back(&attempt);
  }
  for (ConnectionStory& story : run.connections) {
    std::ranges::sort(story.attempts, {},
                      [](const Attempt* attempt) { return static_cast<unsigned>(attempt->position); });
  }
  for (const ClientPacket& packet : run.all<ClientPacket>()) {
    const auto found = by_endpoint.find({packet.client.address, packet.client.port});
    if (found == by_endpoint.end()) continue;
    const auto after =
        std::ranges::upper_bound(found->second, packet.at + run.history.clock_error, {},
                                 [&](size_t index) { return run.connections[index].connection->dialled; });
    if (after == found->second.begin()) continue;
    ConnectionStory& story = run.connections[*std::prev(after)];
    if (packet.at <= story.connection->at) story.packets.push_back(&packet);
  }
}

}  // namespace

bool is_refusal(const Attempt& attempt) {
  return attempt.ending == Ending::answered && attempt.nonce == 0 && attempt.status == 503;
}

bool is_refused_stream(const Attempt& attempt) {
  return attempt.ending == Ending::refused && attempt.position >= 0;
}

bool is_whole(const Attempt& attempt, const Receipt& receipt) {
  return receipt.leak == history::Leakiness::error_page ||
         (attempt.intact && attempt.body_bytes == receipt.body_bytes);
}

const Attempt* RequestStory::right_answer() const {
  for (const Attempt* attempt : attempts) {
    for (const Receipt* receipt : receipts) {
      if (attempt->ending == Ending::answered && attempt->nonce == receipt->nonce &&
          attempt->status == receipt->status && receipt->hash == request->hash &&
          is_whole(*attempt, *receipt) && attempt->fields_intact) {
        return attempt;
      }
    }
  }
  return nullptr;
}

const Receipt* RequestStory::ran_by(const Attempt& attempt) const {
  return find_receipt(receipts, attempt.number, &Receipt::attempt);
}

const Receipt* RequestStory::declining_receipt(const Attempt& attempt) const {
  return find_receipt(declined, attempt.nonce, &Receipt::nonce);
}

const Receipt* RequestStory::receipt_of(const Attempt& attempt) const {
  const Receipt* ran = ran_by(attempt);
  return ran != nullptr ? ran : find_receipt(declined, attempt.number, &Receipt::attempt);
}

const Receipt* RequestStory::answer_read_by(const Attempt& attempt) const {
  const Receipt* ran = find_receipt(receipts, attempt.nonce, &Receipt::nonce);
  return ran != nullptr ? ran : declining_receipt(attempt);
}

std::vector<history::Record> RequestStory::evidence() const {
  std::vector<history::Record> records{*request};
  append_last(records, attempts);
  append_last(records, receipts);
  append_last(records, declined);
  return records;
}

std::optional<Instant> ConnectionStory::last_answer() const {
  std::optional<Instant> last;
  for (const Attempt* attempt : attempts) {
    if (attempt->ending == Ending::answered) last = std::max(last.value_or(kAlways), attempt->at);
  }
  return last;
}

Run::Run(const history::History& recorded, int part)
    : history(recorded), setup(recorded.all<history::Setup>().front()), part(part), health(recorded) {
  const auto& due = all<history::Request>();
  zero = time_of(history, history::Phase::zero).value_or(due.empty() ? Instant() : due.back().at);
  end = time_of(history, history::Phase::end).value_or(due.empty() ? zero : std::max(zero, due.back().at));
  length_s = std::max(0.0, std::ceil(std::min(seconds(end), setup.duration_s)));
  join_requests(*this);
  join_connections(*this);
}

std::optional<size_t> Run::second_of(Instant at) const {
  const double second = seconds(at);
  return second >= 0 && second < length_s ? std::optional<size_t>(second) : std::nullopt;
}

std::optional<int> Run::gateway_of(const ConnectionStory& story) const {
  for (const Attempt* attempt : story.attempts) {
    const Receipt* receipt = story_of(*attempt).receipt_of(*attempt);
    if (receipt != nullptr && receipt->gateway != history::kNoGateway) return receipt->gateway;
  }
  return std::nullopt;
}

std::span<const GatewayHealth> Run::possible_gateways(const ConnectionStory& story) const {
  const std::optional<int> gateway = gateway_of(story);
  return gateway ? std::span(&health.gateways.at(*gateway), 1) : std::span(health.gateways);
}

bool Run::may_have_lost_gateway(const ConnectionStory& story) const {
  const Instant last_sign_of_life = story.last_answer().value_or(story.connection->dialled);
  return std::ranges::any_of(possible_gateways(story), [&](const GatewayHealth& gateway) {
    return gateway.failing.touches(last_sign_of_life, story.connection->at) ||
           (story.connection->ending != history::Ending::timeout &&
            gateway.draining.touches(last_sign_of_life, story.connection->at));
  });
}

std::string Run::site_name(int machine) const {
  const std::string& site = setup.sites.at(site_of(machine)).name;
  return setup.site_size == 1 ? site : fmt::format("{}-m{}", site, machine % setup.site_size);
}

std::string Run::describe(const ConnectionStory& story) const {
  const std::optional<int> gateway = gateway_of(story);
  const int site = story.packets.empty() ? history::kNoSite : story.packets.back()->site;
  return fmt::format(
      "connection {} from {} (gateway {}, last through {})", story.connection->id,
      story.connection->client.to_string(), gateway ? std::to_string(*gateway) : "unknown",
      site == history::kNoSite ? "no site" : fmt::format("site {}, {}", site, site_name(site)));
}

std::vector<history::Record> Run::evidence(const ConnectionStory& story) const {
  std::vector<history::Record> records{*story.connection};
  for (const Attempt* attempt : std::span(story.attempts).last(std::min<size_t>(story.attempts.size(), 6))) {
    records.emplace_back(*attempt);
    append_last(records, story_of(*attempt).receipts);
  }
  const auto unanswered = std::ranges::lower_bound(story.packets, story.last_answer().value_or(kAlways), {},
                                                   [](const ClientPacket* packet) { return packet->at; });
  const std::vector<const ClientPacket*> before(story.packets.begin(), unanswered);
  if (before.size() > kMostRecordsOfAKind) records.emplace_back(*before.front());
  append_last(records, before);
  for (const ClientPacket* packet : std::span(unanswered, story.packets.end()) | std::views::take(60))
    records.emplace_back(*packet);
  return records;
}

}  // namespace seawall::lab::checks
