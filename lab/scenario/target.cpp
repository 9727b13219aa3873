#include "lab/scenario/target.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "lab/scenario/words.hpp"

namespace seawall::scenario {
namespace {

template <class Enum>
Enum read_word(const config::TomlValue& value, const std::string& word) {
  const auto& words = kWords<Enum>;
  const auto match = std::ranges::find(words, word);
  if (match == words.end()) {
    value.fail(fmt::format("has \"{}\" where it needs one of {}", word, fmt::join(words, ", ")));
  }
  return static_cast<Enum>(match - words.begin());
}

}  // namespace

Target read_target(const config::TomlValue& value, const Scenario& scenario) {
  static const std::regex grammar(
      R"((\w+):(?:(\d{1,6})|(all|leader)|(random|busiest|hottest)(?:\*([1-9]\d{0,5}))?|region=(\w+)))");
  constexpr size_t kMaxBytes = 64;
  std::string text = absl::AsciiStrToLower(value.text());
  std::erase_if(text, absl::ascii_isspace);
  std::smatch parts;
  if (text.size() > kMaxBytes || !std::regex_match(text, parts, grammar)) {
    value.fail(fmt::format(
        "must be KIND:PICK, such as site:0, origin:all, gateway:random*2, site:busiest, site:hottest*3, "
        "site:region=eu or controller:leader, not \"{}\"",
        value.text()));
  }

  Target target{.kind = read_word<NodeKind>(value, parts[1])};
  const int nodes = scenario.count_of(target.kind);
  if (parts[2].matched) {
    target.pick = Pick::index;
    target.index = std::stoi(parts[2]);
    if (target.index >= nodes) {
      value.fail(
          fmt::format("names {}, but the {}s are numbered from 0 to {}", text, parts.str(1), nodes - 1));
    }
  } else if (parts[6].matched) {
    target.pick = Pick::region;
    target.region = read_word<Region>(value, parts[6]);
  } else {
    target.pick = read_word<Pick>(value, parts.str(3) + parts.str(4));
    // A scenario should still run when --set shrinks the mesh.
    const int most = target.kind == NodeKind::machine ? scenario.sites.count : nodes;
    if (parts[5].matched) target.count = std::min(most, std::stoi(parts[5]));
  }
  if (target.pick == Pick::leader && target.kind != NodeKind::controller) {
    value.fail(fmt::format("names {}, but no {} is the {}", text, parts.str(1), word_for(target.pick)));
  }
  return target;
}

std::string to_string(const Target& target) {
  const std::string_view kind = to_string(target.kind);
  if (target.pick == Pick::index) return fmt::format("{}:{}", kind, target.index);
  if (target.pick == Pick::region) return fmt::format("{}:region={}", kind, to_string(target.region));
  if (target.count == 1) return fmt::format("{}:{}", kind, word_for(target.pick));
  return fmt::format("{}:{}*{}", kind, word_for(target.pick), target.count);
}

}  // namespace seawall::scenario
