#include "admission/sockets.hpp"

#include <absl/container/flat_hash_set.h>

namespace seawall::admission {

void Sockets::open(ConnectionId connection, SourceId source) {
  places_[connection] = open_.size();
  open_.emplace_back(connection, source);
  Holding& holding = holdings_[source];
  holding.peak = std::max(holding.peak, ++holding.count);
}

std::optional<SourceId> Sockets::unlist(ConnectionId connection) {
  const auto place = places_.extract(connection);
  if (!place) return std::nullopt;
  const SourceId source = open_[place.mapped()].second;
  open_[place.mapped()] = open_.back();
  open_.pop_back();
  if (place.mapped() < open_.size()) places_[open_[place.mapped()].first] = place.mapped();
  return source;
}

void Sockets::close(ConnectionId connection) {
  const auto evicted = leaving_.extract(connection);
  const std::optional<SourceId> source = evicted ? evicted.mapped() : unlist(connection);
  if (!source) return;
  ++closed_;
  const auto holding = holdings_.find(*source);
  holding->second.leaving -= evicted ? 1 : 0;
  if (--holding->second.count == 0) holdings_.erase(holding);
}

bool Sockets::has_enough(SourceId source, double free) const {
  const auto found = holdings_.find(source);
  constexpr std::uint32_t kMany = 8;  // any newcomer may lose one or two
  constexpr double kHeldForEachFree = 3;
  return found != holdings_.end() &&
         (found->second.leaving >= kMany || found->second.count > kHeldForEachFree * free);
}

bool Sockets::must_hurry() const {
  constexpr double kMostLeaving = 0.035;  // less than lies between crowded and full
  return leaving() > kMostLeaving * count();
}

std::uint32_t Sockets::pool_of(SourceId source) const {
  const auto found = holdings_.find(source);
  return found == holdings_.end() ? 0 : found->second.peak;
}

// A sample is enough, since a source that holds many connections has many in it.
std::vector<Sockets::ConnectionId> Sockets::evict(size_t most, bool very_short, const Sources& sources,
                                                  Instant now,
                                                  const std::function<bool(ConnectionId)>& is_exempt) {
  if (open_.empty()) return {};
  constexpr size_t kSampleForEach = 64;
  std::vector<std::tuple<float, ConnectionId, SourceId, float>> sample;
  const size_t start = random_.below(open_.size());
  const size_t stride = std::max<size_t>(1, open_.size() / (kSampleForEach * most + 1));
  for (size_t step = 0; step < open_.size(); step += stride) {
    const auto [connection, source] = open_[(start + step) % open_.size()];
    const float repeats = sources.repeats(source, now);
    sample.emplace_back(holdings_.at(source).staying() / (1 + repeats), connection, source, repeats);
  }
  std::ranges::sort(sample, std::greater());
  std::vector<ConnectionId> evicted;
  absl::flat_hash_set<SourceId> exempt;
  for (const auto& [weight, connection, source, repeats] : sample) {
    if (evicted.size() == most) break;
    Holding& holding = holdings_.at(source);
    if (holding.staying() <= std::ceil(repeats) + (very_short ? 0 : 1) || exempt.contains(source)) continue;
    if (is_exempt && is_exempt(connection)) {
      exempt.insert(source);
      continue;
    }
    unlist(connection);
    leaving_[connection] = source;
    ++holding.leaving;
    evicted.push_back(connection);
  }
  return evicted;
}

}  // namespace seawall::admission
