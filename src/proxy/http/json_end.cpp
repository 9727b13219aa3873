#include "proxy/http/json_end.hpp"

namespace seawall::proxy {

bool JsonEnd::applies_to(const Head& head) {
  const std::string* field = head.find("Content-Type");
  if (field == nullptr || is_live(head) || head.find("Content-Encoding") != nullptr) return false;
  const std::string_view type = std::string_view(*field).substr(0, field->find_first_of("; \t"));
  return same_ignoring_case(type, "application/json") || type.ends_with("+json");
}

void JsonEnd::add(std::string_view part) {
  for (const char letter : part) state_ = step(letter);
}

JsonEnd::State JsonEnd::step(char letter) {
  using enum State;
  if (state_ == escaped) return in_string;
  if (state_ == in_string) return letter == '\\' ? escaped : letter == '"' ? inside : in_string;
  if (letter == ' ' || letter == '\t' || letter == '\r' || letter == '\n') return state_;
  if (state_ >= behind) return other;
  if (letter == '{' || letter == '[') {
    ++depth_;
    return inside;
  }
  if (state_ == before) return other;
  if (letter == '}' || letter == ']') return --depth_ == 0 ? behind : inside;
  return letter == '"' ? in_string : inside;
}

}  // namespace seawall::proxy
