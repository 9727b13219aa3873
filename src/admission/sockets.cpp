#include "admission/sockets.hpp"

namespace seawall::admission {

void Sockets::open(ConnectionId connection, SourceId source) {
  places_[connection] = open_.size();
  open_.emplace_back(connection, source);
  Holding& holding = holdings_[source];
  holding.peak = std::max(holding.peak, ++holding.count);
}

void Sockets::close(ConnectionId connection) {
  const auto place = places_.extract(connection);
  if (!place) return;
  ++closed_;
  const auto holding = holdings_.find(open_[place.mapped()].second);
  if (--holding->second.count == 0) holdings_.erase(holding);
  open_[place.mapped()] = open_.back();
  open_.pop_back();
  if (place.mapped() < open_.size()) places_[open_[place.mapped()].first] = place.mapped();
}

std::uint32_t Sockets::pool_of(SourceId source) const {
  const auto found = holdings_.find(source);
  return found == holdings_.end() ? 0 : found->second.peak;
}

// A sample is enough, since a source that holds many connections has many in it.
std::vector<Sockets::ConnectionId> Sockets::evict(size_t most, bool very_short, const Sources& sources,
                                                  Instant now) {
  constexpr size_t kSampleForEach = 64;
  std::vector<std::tuple<float, ConnectionId, SourceId, float>> sample;
  const size_t start = random_.below(open_.size());
  const size_t stride = std::max<size_t>(1, open_.size() / (kSampleForEach * most + 1));
  for (size_t step = 0; step < open_.size(); step += stride) {
    const auto [connection, source] = open_[(start + step) % open_.size()];
    const float repeats = sources.repeats(source, now);
    sample.emplace_back(holdings_.at(source).count / (1 + repeats), connection, source, repeats);
  }
  std::ranges::sort(sample, std::greater());
  std::vector<ConnectionId> evicted;
  for (const auto& [weight, connection, source, repeats] : sample) {
    if (evicted.size() == most) break;
    if (holdings_.at(source).count <= std::ceil(repeats) + (very_short ? 0 : 1)) continue;
    close(connection);
    evicted.push_back(connection);
  }
  return evicted;
}

}  // namespace seawall::admission
