// From a Scenario back to TOML, so that a recorded run says exactly what it ran.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "lab/scenario/keys.hpp"
#include "lab/scenario/words.hpp"

namespace seawall::scenario {
namespace {

class KeyWriter {
 public:
  std::string text;

  template <class Field>
  void operator()(std::string_view key, const Field& field, Range /*limits*/ = {}) {
    text += fmt::format("{} = {}\n", key, spell(field));
  }

  template <class Value>
  void operator()(std::string_view key, const std::optional<Value>& field, Range /*limits*/) {
    if (field) (*this)(key, *field);
  }

  void section(std::string_view header, auto& keys) {
    text += fmt::format("\n[{}]\n", header);
    visit_keys(keys, *this);
  }

 private:
  static std::string spell(const std::string& words) {
    std::ostringstream out;
    out << toml::toml_formatter(toml::value(words), toml::format_flags::allow_unicode_strings);
    return out.str();
  }
  static std::string spell(Range range) { return fmt::format("[{}, {}]", range.min, range.max); }
  static std::string spell(Spread spread) { return spell(Range{spread.median, spread.p99}); }
  static std::string spell(Pulse pulse) { return spell(Range{pulse.on_s, pulse.off_s}); }

  template <class Value>
  static std::string spell(const Value& value) {
    if constexpr (std::is_arithmetic_v<Value>) {
      return fmt::to_string(value);
    } else {
      return fmt::format("\"{}\"", to_string(value));
    }
  }

  template <class Element>
  static std::string spell(const std::vector<Element>& elements) {
    std::vector<std::string> spelled;
    spelled.reserve(elements.size());
    for (const Element& element : elements) spelled.push_back(spell(element));
    return fmt::format("[{}]", fmt::join(spelled, ", "));
  }

  static std::string spell(const std::array<double, kVectorCount>& shares) {
    std::vector<std::string> spelled;
    for (size_t i = 0; i < kVectorCount; ++i) {
      if (shares[i] > 0) spelled.push_back(fmt::format("{} = {}", kWords<Vector>[i], shares[i]));
    }
    return fmt::format("{{ {} }}", fmt::join(spelled, ", "));
  }
};

}  // namespace

std::string to_toml(const Scenario& scenario) {
  Scenario copy = scenario;  // the lists of keys take it mutable
  KeyWriter writer;
  visit_keys(copy, writer);
  visit_sections(copy, [&](std::string_view name, auto& keys) { writer.section(name, keys); });
  for (Merchants& merchants : copy.merchants) writer.section("[merchants]", merchants);
  for (Attack& attack : copy.attacks) writer.section("[attack]", attack);
  for (Event& event : copy.events) writer.section("[event]", event);
  return writer.text;
}

}  // namespace seawall::scenario
