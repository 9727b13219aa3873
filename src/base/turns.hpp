// A queue in which users take turns, so that one cannot keep another waiting long.
#pragma once

#include <algorithm>
#include <deque>
#include <list>

namespace seawall {

/// An Item has a member `user`.
template <class Item, size_t kMaxPerUser>
class Turns {
 public:
  /// False if too many of that user's are waiting.
  [[nodiscard]] bool push(Item item) {
    auto line = std::ranges::find(lines_, item.user, [](const auto& items) { return items.front().user; });
    if (line == lines_.end()) line = lines_.emplace(lines_.end());
    if (line->size() >= kMaxPerUser) return false;
    line->push_back(std::move(item));
    return true;
  }

  Item pop() {
    Item item = std::move(lines_.front().front());
    lines_.front().pop_front();
    if (!lines_.front().empty()) lines_.push_back(std::move(lines_.front()));
    lines_.pop_front();
    return item;
  }

  [[nodiscard]] bool empty() const { return lines_.empty(); }

 private:
  std::list<std::deque<Item>> lines_;  // one for each user, none empty
};

}  // namespace seawall
