// Reads of the rule book that wait for its thread. Users take turns, so one cannot keep another waiting long.
#pragma once

#include <deque>
#include <list>

#include "rules/book.hpp"

namespace seawall::rollout {

struct Look {
  std::string user;
  std::function<void(const rules::Book&)> run;  ///< Off the loop, between two edits.
  std::function<void(Version)> done;            ///< With the version that it saw.
};

class LookQueue {
 public:
  static constexpr size_t kMaxPerUser = 32;

  /// False if too many of that user's are waiting.
  [[nodiscard]] bool push(Look look) {
    auto line = std::ranges::find(lines_, look.user, [](const auto& looks) { return looks.front().user; });
    if (line == lines_.end()) line = lines_.emplace(lines_.end());
    if (line->size() >= kMaxPerUser) return false;
    line->push_back(std::move(look));
    return true;
  }

  Look pop() {
    Look look = std::move(lines_.front().front());
    lines_.front().pop_front();
    if (!lines_.front().empty()) lines_.push_back(std::move(lines_.front()));
    lines_.pop_front();
    return look;
  }

  [[nodiscard]] bool empty() const { return lines_.empty(); }

 private:
  std::list<std::deque<Look>> lines_;  // one for each user, none empty
};

}  // namespace seawall::rollout
