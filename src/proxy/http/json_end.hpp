// Follows the brackets of a JSON body, which show whether it is whole where its framing does not.
#pragma once

#include "proxy/http/message.hpp"

namespace seawall::proxy {

class JsonEnd {
 public:
  /// Whether the head announces one JSON document, with no encoding.
  static bool applies_to(const Head& head);

  void add(std::string_view part);
  /// Whether the body so far is one object or array, with only white space around it.
  [[nodiscard]] bool is_whole() const { return state_ == State::behind; }

 private:
  enum class State : std::uint8_t { before, inside, in_string, escaped, behind, other };

  State step(char letter);

  State state_ = State::before;
  size_t depth_ = 0;
};

}  // namespace seawall::proxy
