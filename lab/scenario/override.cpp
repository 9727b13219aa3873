#include "lab/scenario/override.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <span>

#include "base/error.hpp"
#include "config/toml_table.hpp"

namespace seawall::scenario {
namespace {

bool is_toml_value(const std::string& text) {
  try {
    return config::parse_toml("value = " + text, "").size() == 1;
  } catch (const InputError&) {
    return false;
  }
}

/// The shell has usually eaten the quotes.
std::string as_toml_value(const std::string& text) {
  if (is_toml_value(text)) return text;
  const std::vector<std::string> elements =
      absl::StrSplit(text, absl::ByAnyChar("[,]"), absl::SkipWhitespace());
  std::vector<std::string> values;
  values.reserve(elements.size());
  for (const std::string& element : elements) {
    values.push_back(is_toml_value(element) ? element : fmt::format("'{}'", element));
  }
  return values.size() == 1 ? values.front() : fmt::format("[{}]", fmt::join(values, ", "));
}

class Override {
 public:
  Override(std::string origin, std::string value) : origin_(std::move(origin)), value_(std::move(value)) {}

  void apply(toml::table& table, std::span<const std::string> path) const {
    const std::string& key = path.front();
    if (path.size() == 1) return assign(table, key, value_);
    const bool has_entries = key == "merchants" || key == "attack" || key == "event";
    if (!table.contains(key)) assign(table, key, has_entries ? "[]" : "{}");
    if (auto* entries = table[key].as_array()) return apply_to_entries(*entries, key, path.subspan(1));
    if (!table[key].is_table()) throw InputError("{}: {} has no keys of its own", origin_, key);
    apply(*table[key].as_table(), path.subspan(1));
  }

 private:
  void apply_to_entries(toml::array& entries, const std::string& key,
                        std::span<const std::string> path) const {
    if (!entries.empty() && !entries.is_array_of_tables()) {
      throw InputError("{}: {} is a list; set it as a whole", origin_, key);
    }
    size_t index = 0;
    const bool indexed = path.size() > 1 && absl::SimpleAtoi(path.front(), &index);
    if (index > entries.size()) {
      throw InputError("{}: the file has {} of [[{}]], counted from 0", origin_, entries.size(), key);
    }
    if (index == entries.size()) entries.push_back(config::parse_toml("", origin_));
    if (indexed) return apply(*entries[index].as_table(), path.subspan(1));
    for (toml::node& entry : entries) apply(*entry.as_table(), path);
  }

  /// Nodes are moved, because a copy forgets where it came from.
  void assign(toml::table& table, const std::string& key, const std::string& value) const {
    toml::table parsed = config::parse_toml("value = " + value, origin_);
    parsed.get("value")->visit([&](auto& node) { table.insert_or_assign(key, std::move(node)); });
  }

  std::string origin_;
  std::string value_;
};

}  // namespace

void apply_override(toml::table& root, const std::string& assignment) {
  const size_t equals = assignment.find('=');
  const std::vector<std::string> path =
      absl::StrSplit(assignment.substr(0, equals), absl::ByAnyChar(".[] "), absl::SkipEmpty());
  if (equals == std::string::npos || equals + 1 == assignment.size() || path.empty()) {
    throw InputError("\"{}\" must be KEY=VALUE, such as sites.count=8", assignment);
  }
  Override(fmt::format("\"{}\"", assignment), as_toml_value(assignment.substr(equals + 1))).apply(root, path);
}

}  // namespace seawall::scenario
