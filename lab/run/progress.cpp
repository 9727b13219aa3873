#include "lab/run/progress.hpp"

#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

namespace seawall::lab::run {
namespace {

constexpr size_t kRecentSamples = 5;

}  // namespace

void Progress::erase() {
  if (std::exchange(showing_, false)) fmt::print("\r\033[K");
}

void Progress::say(std::string_view text) {
  erase();
  spdlog::info(text);
  fmt::print("{}\n", text);
  (void)std::fflush(stdout);
}

void Progress::show(const std::string& text, Instant now) {
  if (winsize window{}; terminal_ && ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 1) {
    erase();
    fmt::print("{}", text.substr(0, window.ws_col - 1));
    (void)std::fflush(stdout);
    showing_ = true;
  } else if (now >= next_print_) {
    next_print_ = now + 5s - world::kTickPeriod;
    say(text);
  }
}

std::string Progress::describe(world::World& world, const traffic::Totals& traffic, Instant now) {
  recent_.emplace_back(now, traffic);
  if (recent_.size() > kRecentSamples + 1) recent_.pop_front();
  const auto& [since, before] = recent_.front();
  const auto due = static_cast<double>(traffic.due - before.due);

  const auto& topology = world.layout().topology;
  int overloaded = 0;
  int announcing = 0;
  for (world::SiteIndex site = 0; site < topology.sites.size(); ++site) {
    overloaded += world.congestion().utilisation(site) > 1 ? 1 : 0;
    announcing += world.is_announcing(site) ? 1 : 0;
  }
  return fmt::format("on time {:>6}  clients {}  flood {:.0f}k/s  sites {}/{} up, {} full  rules {:.0f}/s",
                     due > 0 ? fmt::format("{:.1f}%", 100 * (traffic.on_time - before.on_time) / due) : "-",
                     traffic.connections, world.flood_pps() / 1000, announcing, topology.sites.size(),
                     overloaded,
                     (traffic.rule_changes - before.rule_changes) / std::max(to_seconds(now - since), 1.0));
}

}  // namespace seawall::lab::run
