// Decides, once for a whole table, whether another column gives each address's extent, and as what.
//
// A column is used only if the user or its heading names it, or if every row makes a whole network with it.
// Any other that may be such gets the file refused, with the option for each reading.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "rules/list_extent.hpp"

namespace seawall::rules {

struct Reading {
  size_t column = 0;
  Extent extent{};
};

class Readings {
 public:
  using Cells = std::span<const std::string_view>;

  /// What the user has said, in columns from 0.
  struct Choice {
    size_t addresses = 0;
    bool is_named = false;
    std::optional<size_t> extents;
    std::optional<Extent> extent;
  };

  Readings(Choice choice, Cells headings) : choice_(choice), headings_(headings.begin(), headings.end()) {}

  /// Its cells must outlive this.
  void survey(size_t line, Cells cells);
  /// None if the addresses stand alone. Throws InputError.
  [[nodiscard]] std::optional<Reading> decide() const;

 private:
  struct Place {
    size_t line = 0;
    std::string_view cell;
  };

  /// How one column's cells fit one extent.
  struct Tally {
    std::array<size_t, 4> rows{};  ///< By Fit.
    std::array<Place, 4> first;
    std::uint64_t digest = 0;  ///< Of the entries that it makes.

    [[nodiscard]] size_t operator[](Fit fit) const { return rows[static_cast<size_t>(fit)]; }
    [[nodiscard]] size_t misfits() const { return (*this)[Fit::none] + (*this)[Fit::loose]; }
    [[nodiscard]] bool is_all_networks() const { return (*this)[Fit::network] > 0 && misfits() == 0; }
    /// The first row of the first of these that any has.
    [[nodiscard]] Place example(std::initializer_list<Fit> fits) const;
  };

  struct Column {
    std::array<Tally, kExtents.size()> tallies;
    size_t first_entry_line = 0;
  };

  [[nodiscard]] const Tally& tally(Reading reading) const;
  [[nodiscard]] bool is_headed(size_t column, std::string_view names) const;
  [[nodiscard]] Reading named_reading() const;
  [[nodiscard]] std::optional<Reading> evident_reading() const;
  void refuse_other_addresses(std::optional<Reading> reading) const;
  void refuse_other_readings() const;
  [[nodiscard]] std::string option(size_t column) const;
  [[noreturn]] void ask(Reading reading, Place place) const;

  Choice choice_;
  std::vector<std::string_view> headings_;
  std::vector<Column> columns_;
};

}  // namespace seawall::rules
