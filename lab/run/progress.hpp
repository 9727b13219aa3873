// What the user sees while a lab runs: lines that stay, and below them one that keeps changing.
#pragma once

#include <deque>

#include "lab/traffic/traffic.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::run {

class Progress {
 public:
  /// Prints a line that stays, and logs it.
  void say(std::string_view text);
  /// Sets the changing line. Where the output is no terminal, it is printed every five seconds.
  void show(const std::string& text, Instant now);

  /// The changing line of a scenario that is playing. Call it about once a second.
  std::string describe(world::World& world, const traffic::Totals& traffic, Instant now);

 private:
  void erase();

  bool terminal_ = ::isatty(STDOUT_FILENO) == 1;
  bool showing_ = false;
  Instant next_print_ = Clock::now() + 5s;
  std::deque<std::pair<Instant, traffic::Totals>> recent_;
};

}  // namespace seawall::lab::run
