#include "config/toml_table.hpp"

#include <absl/strings/ascii.h>

#include <cmath>
#include <numeric>

#include "base/error.hpp"

namespace seawall::config {
namespace {

std::string where(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "input", std::max(1U, source.begin.line));
}

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (absl::ascii_tolower(letter) != b[i - 1] ? 1 : 0);
      diagonal = std::exchange(row[i], std::min({replaced, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

template <class Parsed>
Parsed parse_or_fail(const TomlValue& value, std::string_view expected) {
  const auto parsed = Parsed::parse(std::string(absl::StripAsciiWhitespace(value.text())));
  if (!parsed) value.fail(fmt::format("must be {}, not \"{}\"", expected, value.text()));
  return *parsed;
}

/// The library limits how deep values nest, but recurses once for each part of a dotted key.
void check_key_depth(std::string_view text, const std::string& file_name) {
  constexpr int kMaxDots = 64;
  int line = 1;
  int dots = 0;
  char closer = 0;  // of the string or comment that we are in
  for (size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    if (c == '\n') {
      ++line;
      dots = 0;
      closer = 0;
    } else if (closer != 0) {
      if (c == '\\' && closer == '"') ++i;
      if (c == closer) closer = 0;
    } else if (c == '"' || c == '\'' || c == '#') {
      closer = c == '#' ? '\n' : c;
    } else if (c == ',') {
      dots = 0;
    } else if (c == '.' && ++dots > kMaxDots) {
      throw InputError("{}:{}: a key nests more than {} levels deep", file_name, line, kMaxDots);
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& file_name) {
  check_key_depth(text, file_name);
  try {
    return toml::parse(text, std::string_view(file_name));
  } catch (const toml::parse_error& error) {
    throw InputError("{}: {}", where(error.source()), error.description());
  }
}

std::string TomlValue::text() const {
  if (!node_->is_string()) fail("must be text in quotes");
  return node_->as_string()->get();
}

bool TomlValue::boolean() const {
  if (!node_->is_boolean()) fail("must be true or false");
  return node_->as_boolean()->get();
}

double TomlValue::number(double min, double max) const {
  if (!node_->is_number()) fail("must be a number, without quotes");
  const double number = node_->is_integer() ? static_cast<double>(node_->as_integer()->get())
                                            : node_->as_floating_point()->get();
  if (!(number >= min && number <= max)) fail(fmt::format("must be from {} to {}, not {}", min, max, number));
  return number;
}

std::int64_t TomlValue::integer(std::int64_t min, std::int64_t max) const {
  const double approximate = number(static_cast<double>(min), static_cast<double>(max));
  if (node_->is_integer()) return node_->as_integer()->get();
  if (approximate != std::floor(approximate) || std::abs(approximate) > 0x1p53) {
    fail(fmt::format("must be a whole number, not {}", approximate));
  }
  return static_cast<std::int64_t>(approximate);
}

size_t TomlValue::one_of(const std::vector<std::string_view>& words) const {
  const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text()));
  const auto match = std::ranges::find(words, word);
  if (match == words.end())
    fail(fmt::format("must be one of {}, not \"{}\"", fmt::join(words, ", "), text()));
  return match - words.begin();
}

IpAddress TomlValue::address() const {
  return parse_or_fail<IpAddress>(*this, "an address such as 192.0.2.1");
}

Prefix TomlValue::prefix() const {
  return parse_or_fail<Prefix>(*this, "a prefix such as 192.0.2.0/24");
}

Endpoint TomlValue::endpoint() const {
  return parse_or_fail<Endpoint>(*this, "an address and port such as 192.0.2.1:8080");
}

std::vector<TomlValue> TomlValue::list() const {
  if (!node_->is_array()) return {*this};
  std::vector<TomlValue> elements;
  for (const toml::node& element : *node_->as_array()) elements.emplace_back(element, key_, is_record_);
  return elements;
}

void TomlValue::fail(std::string_view problem) const {
  throw InputError("{}: {} {}", where(node_->source()), key_.empty() ? "the file" : key_, problem);
}

TomlTable::TomlTable(TomlValue value) : self_(std::move(value)), table_(self_.node_->as_table()) {
  if (table_ == nullptr) self_.fail("must be a table");
}

std::optional<TomlValue> TomlTable::find(std::string_view key) {
  known_.emplace(key);
  const toml::node* node = table_->get(key);
  if (node == nullptr) return std::nullopt;
  return TomlValue(*node, fmt::format("{}{}{}", self_.key_, self_.key_.empty() ? "" : ".", key),
                   self_.is_record_);
}

TomlValue TomlTable::require(std::string_view key) {
  if (auto value = find(key)) return *value;
  for (const std::string& present : keys()) {
    if (!known_.contains(present) && edit_distance(present, key) <= 1) {
      find(present)->fail(fmt::format("is not a known key; did you mean {}?", key));
    }
  }
  fail(fmt::format("needs the key {}", key));
}

std::vector<TomlValue> TomlTable::list(std::string_view key) {
  const auto value = find(key);
  return value ? value->list() : std::vector<TomlValue>{};
}

std::vector<std::string> TomlTable::keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *table_) keys.emplace_back(key.str());
  return keys;
}

void TomlTable::read(std::string_view key, std::string& out) {
  if (const auto value = find(key)) out = value->text();
}

void TomlTable::read(std::string_view key, bool& out) {
  if (const auto value = find(key)) out = value->boolean();
}

void TomlTable::finish() const {
  for (const std::string& key : keys()) {
    if (known_.contains(key)) continue;
    const auto distance = [&](const std::string& known) { return edit_distance(key, known); };
    const auto nearest = std::ranges::min_element(known_, {}, distance);
    const std::string hint = nearest != known_.end() && distance(*nearest) <= 2
                                 ? fmt::format("did you mean {}?", *nearest)
                                 : fmt::format("the keys here are {}", fmt::join(known_, ", "));
    TomlTable(self_).find(key)->fail("is not a known key; " + hint);
  }
}

}  // namespace seawall::config
