// A strict view of a TOML table. Every error names the file and line, and a key nobody asked for is an error.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::config {

/// Throws InputError for bad syntax. `file_name` names the text in errors.
toml::table parse_toml(std::string_view text, const std::string& file_name);

/// One value, read as the type that the caller expects.
class TomlValue {
 public:
  /// A record is a file that a release, perhaps an earlier one, has accepted.
  TomlValue(const toml::node& node, std::string key, bool is_record = false)
      : node_(&node), key_(std::move(key)), is_record_(is_record) {}

  [[nodiscard]] bool is_text() const { return node_->is_string(); }
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool boolean() const;
  [[nodiscard]] double number(double min, double max) const;
  /// Also takes a float without a fraction, such as 4e6.
  [[nodiscard]] std::int64_t integer(std::int64_t min, std::int64_t max) const;
  /// The index of the matching word, in any letter case.
  [[nodiscard]] size_t one_of(const std::vector<std::string_view>& words) const;
  [[nodiscard]] IpAddress address() const;
  [[nodiscard]] Prefix prefix() const;
  [[nodiscard]] Endpoint endpoint() const;
  /// The elements of an array. A lone value counts as an array of one.
  [[nodiscard]] std::vector<TomlValue> list() const;

  /// Throws InputError: "FILE:LINE: KEY PROBLEM".
  [[noreturn]] void fail(std::string_view problem) const;
  /// For a rule that some release did not have.
  void fail_unless_record(std::string_view problem) const {
    if (!is_record_) fail(problem);
  }

 private:
  friend class TomlTable;
  const toml::node* node_;
  std::string key_;
  bool is_record_;
};

class TomlTable {
 public:
  explicit TomlTable(const toml::table& root) : TomlTable(TomlValue(root, "")) {}
  explicit TomlTable(TomlValue value);

  std::optional<TomlValue> find(std::string_view key);
  TomlValue require(std::string_view key);
  /// The elements of an array, or none if the key is absent.
  std::vector<TomlValue> list(std::string_view key);
  [[nodiscard]] std::vector<std::string> keys() const;

  /// Each of these leaves `out` at its default if the key is absent.
  void read(std::string_view key, std::string& out);
  void read(std::string_view key, bool& out);
  template <class Number>
  void read(std::string_view key, Number& out, std::type_identity_t<Number> min,
            std::type_identity_t<Number> max) {
    const auto value = find(key);
    if (!value) return;
    if constexpr (std::is_integral_v<Number>) {
      out = static_cast<Number>(value->integer(min, max));
    } else {
      out = value->number(min, max);
    }
  }

  /// Call last: refuses any key that was not asked for, and suggests the nearest that was.
  void finish() const;
  [[noreturn]] void fail(std::string_view problem) const { self_.fail(problem); }

 private:
  TomlValue self_;
  const toml::table* table_;
  std::set<std::string, std::less<>> known_;
};

}  // namespace seawall::config
