// Connections whose requests were given up with no sign that they had been read.
//
// A request that has reached the application's kernel can be read there even after a reset, whenever a frozen
// process wakes. Only its own connection can tell when that is over, so it stays open until the application
// says something or closes.
#pragma once

#include <functional>
#include <list>

#include "proxy/io/stream.hpp"

namespace seawall::proxy {

class Abandoned {
 public:
  /// It must keep the stream alive. `is_settled` is false if the connection failed, and so told nothing.
  using OnEnd = std::function<void(bool is_settled)>;

  /// Only for a request that has arrived whole. Reset the connection of any other. Each sweep calls `review`.
  void watch(Stream& stream, OnEnd on_end, std::function<void()> review = {});
  /// Call it a few times a second.
  void sweep();
  [[nodiscard]] bool empty() const { return watches_.empty(); }

 private:
  struct Watch {
    Stream* stream;
    OnEnd on_end;
    std::function<void()> review;
  };

  std::list<Watch> watches_;
};

}  // namespace seawall::proxy
