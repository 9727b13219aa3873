#include "filter/watch/top_sources.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "packet/packet.hpp"

namespace seawall::filter {
namespace {

constexpr uint32_t kShortestPeriod = 32;
constexpr uint32_t kLongestPeriod = 1U << 24;
constexpr size_t kWantedPerAdapt = 40;
constexpr size_t kFewestSamples = 4;  // Fewer are chance.
constexpr size_t kMaxSamples = 1U << 16;

}  // namespace

TopSources::TopSources(uint64_t& share) : share_(share) {
  sample_one_in(kShortestPeriod);
}

void TopSources::sample_one_in(uint32_t period) {
  period_ = period;
  store(share_, ~uint64_t{0} / period);
}

void TopSources::add(const Record& sample, Instant now) {
  ++since_adapting_;
  if (sample.flow.client == Address() || samples_.size() == kMaxSamples) return;
  samples_.push_back({now, sample.flow.client, period_, sample.frame_bytes, sample.verdict});
}

void TopSources::adapt(Instant now) {
  while (!samples_.empty() && samples_.front().time < now - kWindow) samples_.pop_front();
  const uint64_t fitting = uint64_t{period_} * std::exchange(since_adapting_, 0) / kWantedPerAdapt;
  // It falls slowly, so that a pulsing flood does not fill the ring at each onset.
  sample_one_in(std::clamp<uint64_t>(fitting, std::max(kShortestPeriod, period_ / 8 * 7), kLongestPeriod));
}

std::vector<TopSource> TopSources::top(size_t count, int prefix_length) const {
  struct Sums {
    std::array<double, kVerdictCount> packets{};
    double bytes = 0;
    size_t samples = 0;
  };
  absl::flat_hash_map<Prefix, Sums> by_source;
  for (const Sample& sample : samples_) {
    Sums& sums =
        by_source[Prefix(ip_address_of(sample.source), prefix_length * (sample.source.is_v4() ? 1 : 2))];
    sums.packets.at(static_cast<size_t>(sample.verdict)) += sample.weight;
    ++sums.samples;
    sums.bytes += static_cast<double>(sample.weight) * sample.frame_bytes;
  }

  std::vector<TopSource> sources;
  for (const auto& [source, sums] : by_source) {
    if (sums.samples < kFewestSamples) continue;
    double packets = 0;
    double dropped = 0;
    for (uint32_t verdict = 0; verdict < kVerdictCount; ++verdict) {
      packets += sums.packets[verdict];
      if (is_dropped(static_cast<Verdict>(verdict))) dropped += sums.packets[verdict];
    }
    sources.push_back({source, packets / to_seconds(kWindow), sums.bytes * 8 / to_seconds(kWindow),
                       dropped / packets,
                       static_cast<Verdict>(std::ranges::max_element(sums.packets) - sums.packets.begin())});
  }
  const auto end = sources.begin() + std::min(count, sources.size());
  std::ranges::partial_sort(sources, end, std::greater(), &TopSource::packets_per_s);
  sources.erase(end, sources.end());
  return sources;
}

}  // namespace seawall::filter
