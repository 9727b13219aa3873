#include "gateway/supervisor/futile_retries.hpp"

namespace seawall::gateway {

/// After the last such replay. The clients give up long before an operator looks.
constexpr Duration kShownFor = 15min;

FutileRetries::FutileRetries(node::Node& node, std::function<proxy::Counters()> read)
    : ticker_(node.loop(), 1s, [this, read = std::move(read)](Instant now) {
        proxy::Counters counters = read();
        for (Tally& tally : tallies_) {
          const std::uint64_t replays = *counters.futile_retries(tally.status);
          if (std::exchange(tally.replays, replays) != replays) tally.last = now;
        }
      }) {
  node.add_status("futile_retries", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) {
    for (const Tally& tally : tallies_) {
      metrics.counter("proxy_futile_retries_total", "Repeats that got a stored 429 or 503.", tally.replays,
                      {{"status", std::to_string(tally.status)}});
    }
  });
}

http::Json FutileRetries::status() const {
  http::Json recent = http::Json::object();
  for (const Tally& tally : tallies_) {
    if (const Duration age = Clock::now() - tally.last; tally.replays > 0 && age < kShownFor)
      recent[std::to_string(tally.status)] = {{"replays", tally.replays}, {"last_age_s", age / 1s}};
  }
  return recent;
}

}  // namespace seawall::gateway
