#include "admission/fairness/sockets.hpp"

#include <absl/container/flat_hash_set.h>

#include <set>

namespace seawall::admission {

void Sockets::open(ConnectionId connection, const IpAddress& client, bool can_evict,
                   std::uint8_t source_bits) {
  if (!places_.emplace(connection, open_.size()).second) return;
  open_.emplace_back(connection, client, source_bits, can_evict ? Instant() : Instant::max());
  Holding& holding = holdings_[open_.back().source()];
  holding.peak = std::max(holding.peak, ++holding.count);
}

void Sockets::spare(ConnectionId connection, Instant until) {
  if (const auto place = places_.find(connection); place != places_.end())
    open_[place->second].spared_until = std::max(open_[place->second].spared_until, until);
}

std::optional<SourceId> Sockets::unlist(ConnectionId connection) {
  const auto place = places_.extract(connection);
  if (!place) return std::nullopt;
  const SourceId source = open_[place.mapped()].source();
  open_[place.mapped()] = open_.back();
  open_.pop_back();
  if (place.mapped() < open_.size()) places_[open_[place.mapped()].id] = place.mapped();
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

std::vector<SourceId> Sockets::losing_many() const {
  constexpr std::uint32_t kMany = 8;  // any newcomer may lose one or two
  std::set<SourceId> sources;
  for (const auto& [connection, source] : leaving_) {
    if (holdings_.at(source).leaving >= kMany) sources.insert(source);
  }
  return {sources.begin(), sources.end()};
}

bool Sockets::must_hurry() const {
  constexpr double kMostLeaving = 0.035;  // less than lies between crowded and full
  return leaving() > kMostLeaving * count();
}

void Sockets::close_if(const std::function<bool(ConnectionId)>& condition) {
  for (size_t place = open_.size(); place-- > 0;) {
    if (condition(open_[place].id)) close(open_[place].id);
  }
  for (auto each = leaving_.begin(); each != leaving_.end();) {
    if (const ConnectionId connection = (each++)->first; condition(connection)) close(connection);
  }
}

std::uint32_t Sockets::pool_of(SourceId source) const {
  const auto found = holdings_.find(source);
  return found == holdings_.end() ? 0 : found->second.peak;
}

std::vector<IpAddress> Sockets::sample(size_t most) const {
  std::vector<IpAddress> sources(std::min(most, open_.size()));
  for (size_t i = 0; i < sources.size(); ++i) sources[i] = open_[i * open_.size() / sources.size()].client;
  return sources;
}

// A sample is enough, since a source that holds many connections has many in it.
std::vector<Sockets::ConnectionId> Sockets::evict(size_t most, bool very_short, const Sources& sources,
                                                  Instant now,
                                                  const std::function<bool(const IpAddress&)>& is_exempt) {
  if (open_.empty()) return {};
  constexpr size_t kSampleForEach = 64;
  std::vector<std::tuple<float, ConnectionId, SourceId, float>> sample;
  const size_t start = random_.below(open_.size());
  const size_t stride = std::max<size_t>(1, open_.size() / (kSampleForEach * most + 1));
  for (size_t step = 0; step < open_.size(); step += stride) {
    const Open& one = open_[(start + step) % open_.size()];
    if (now < one.spared_until) continue;
    const SourceId source = one.source();
    const float repeats = sources.repeats(source, now);
    sample.emplace_back(holdings_.at(source).staying() / (1 + repeats), one.id, source, repeats);
  }
  std::ranges::sort(sample, std::greater());
  std::vector<ConnectionId> evicted;
  absl::flat_hash_set<SourceId> exempt;
  for (const auto& [weight, connection, source, repeats] : sample) {
    if (evicted.size() == most) break;
    Holding& holding = holdings_.at(source);
    if (holding.staying() <= std::ceil(repeats) + (very_short ? 0 : 1) || exempt.contains(source)) continue;
    if (is_exempt && is_exempt(open_[places_.at(connection)].client)) {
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
