#include "base/json.hpp"

#include "base/error.hpp"

namespace seawall {
namespace {

// The library's own hook for this takes quadratic time on a long array of objects.
bool nests_too_deep(std::string_view text) {
  int depth = 0;
  bool in_string = false;
  for (size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    if (c == '"') in_string = !in_string;
    if (in_string) {
      i += c == '\\' ? 1 : 0;
    } else if (c == '[' || c == '{') {
      if (++depth > kMaxJsonDepth) return true;
    } else if (c == ']' || c == '}') {
      --depth;
    }
  }
  return false;
}

}  // namespace

nlohmann::json parse_json(std::string_view text, std::string_view what) {
  if (nests_too_deep(text)) throw InputError("{} nests more than {} levels deep", what, kMaxJsonDepth);
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::parse_error& error) {
    if (error.byte > text.size()) throw InputError("{} is empty or cut short: its JSON has no end", what);
    throw InputError("{} is not JSON: {:.200}", what, error.what());
  } catch (const nlohmann::json::out_of_range&) {
    throw InputError("{} holds a number that is too large", what);
  }
}

}  // namespace seawall
