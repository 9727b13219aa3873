#include "rules/list_readings.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "rules/list_entry.hpp"
#include "rules/text.hpp"

namespace seawall::rules {
namespace {

constexpr size_t kMaxColumns = 1000;

constexpr std::string_view kStartHeadings = " start startip startaddress ipstart begin ";
constexpr std::string_view kEndHeadings = " end endip endaddress ipend ";
/// These may as well be the first and the latest address of an account, or the two ends of a flow.
constexpr std::string_view kFirstHeadings = " first firstip from fromip ipfrom ";
constexpr std::string_view kLastHeadings = " last lastip ";
constexpr std::string_view kToHeadings = " to toip ipto ";

}  // namespace

Readings::Place Readings::Tally::example(std::initializer_list<Fit> fits) const {
  const auto* const fit = std::ranges::find_if(fits, [this](Fit one) { return (*this)[one] > 0; });
  return fit == fits.end() ? Place() : first[static_cast<size_t>(*fit)];
}

void Readings::survey(size_t line, Cells cells) {
  if (cells.size() > kMaxColumns) throw InputError("line {} has over {} cells", line, kMaxColumns);
  columns_.resize(std::max(columns_.size(), cells.size()));
  const std::string_view first = cells[choice_.addresses];
  for (size_t index = 0; index < cells.size(); ++index) {
    if (index == choice_.addresses || cells[index].empty() || choice_.extents.value_or(index) != index)
      continue;
    Column& column = columns_[index];
    if (column.first_entry_line == 0 && is_entry(cells[index])) column.first_entry_line = line;
    for (const Extent extent : kExtents) {
      Tally& tally = column.tallies[static_cast<size_t>(extent)];
      const Fit fit = fit_of(first, cells[index], extent);
      if (tally.rows[static_cast<size_t>(fit)]++ == 0)
        tally.first[static_cast<size_t>(fit)] = {line, cells[index]};
      if (fit == Fit::network)
        tally.digest = tally.digest * 131 + read_extent(first, cells[index], extent)[0].length();
    }
  }
}

const Readings::Tally& Readings::tally(Reading reading) const {
  static constexpr Tally kEmpty;
  return reading.column < columns_.size()
             ? columns_[reading.column].tallies[static_cast<size_t>(reading.extent)]
             : kEmpty;
}

bool Readings::is_headed(size_t column, std::string_view names) const {
  return column < headings_.size() && is_heading(headings_[column], names);
}

std::optional<Reading> Readings::decide() const {
  if (choice_.extents == choice_.addresses) return std::nullopt;
  if (choice_.extents) return named_reading();
  const std::optional<Reading> reading = evident_reading();
  if (!choice_.is_named) refuse_other_addresses(reading);
  if (!reading) refuse_other_readings();
  return reading;
}

// If nothing fits every row, the one that fits most is returned, and its first bad row is then named.
Reading Readings::named_reading() const {
  const size_t column = *choice_.extents;
  if (column >= std::max(columns_.size(), headings_.size()))
    throw InputError("the file has no column {}", column + 1);
  if (choice_.extent) return {column, *choice_.extent};
  const Reading length{column, Extent::length};
  const Reading last{column, Extent::last};
  if (const Tally& count = tally({column, Extent::count});
      count.is_all_networks() && tally(length).misfits() > 0) {
    const Place place = tally(length).example({Fit::none, Fit::loose});
    throw InputError(
        "line {0}: is {1} a number of addresses? Say {2}:count if so, or {2}:length for a prefix length",
        place.line, quote(place.cell), option(column));
  }
  if (is_headed(column, kSizeHeadings)) return length;
  if (is_headed(column, kEndHeadings) && tally(last)[Fit::none] == 0) return last;
  return tally(last)[Fit::none] < tally(length)[Fit::none] ? last : length;
}

std::optional<Reading> Readings::evident_reading() const {
  const size_t first = choice_.addresses;
  const size_t next = first + 1;
  const Reading length{next, Extent::length};
  const Reading last{next, Extent::last};
  const bool has_addresses = next < columns_.size() && columns_[next].first_entry_line != 0;
  if (is_headed(first, kStartHeadings) && is_headed(next, kEndHeadings) && !choice_.is_named && has_addresses)
    return last;
  if (is_headed(next, kSizeHeadings) ? tally(length).misfits() == 0
                                     : has_addresses && tally(length).is_all_networks())
    return length;
  if (!tally(last).is_all_networks()) return std::nullopt;
  const bool is_pair =
      is_headed(next, " broadcast ") ||
      ((is_headed(first, kStartHeadings) || is_headed(first, kFirstHeadings)) &&
       (is_headed(next, kEndHeadings) || is_headed(next, kLastHeadings) || is_headed(next, kToHeadings)));
  const bool is_bare = headings_.size() < 2 && !choice_.is_named;
  const Tally& third = tally({next + 1, Extent::length});
  const bool is_confirmed = third.is_all_networks() && third.digest == tally(last).digest;
  return is_pair || is_bare || is_confirmed ? std::optional(last) : std::nullopt;
}

void Readings::refuse_other_addresses(std::optional<Reading> reading) const {
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (columns_[column].first_entry_line == 0 || (reading && reading->column == column)) continue;
    const Tally& last = tally({column, Extent::last});
    const size_t line = last[Fit::network] > 0 ? last.example({Fit::none, Fit::loose}).line : 0;
    throw InputError(
        "line {}: several columns hold addresses; name the one to use, as in {}, or a range's two, as in {}",
        std::max(line, columns_[column].first_entry_line), option(choice_.addresses), option(column));
  }
}

// Rows are counted only to refuse a file, and never to read one. Any cell may look like a length by chance.
void Readings::refuse_other_readings() const {
  for (size_t column = 0; column < columns_.size(); ++column) {
    const Tally& length = tally({column, Extent::length});
    if (is_headed(column, kSizeHeadings) && length.misfits() + length[Fit::network] > 0)
      ask({column, Extent::length}, length.example({Fit::none, Fit::loose, Fit::network}));
    for (const Extent extent : kExtents) {
      const Tally& rows = tally({column, extent});
      if (rows[Fit::network] > 0 && rows[Fit::network] >= rows.misfits())
        ask({column, extent}, rows.example({Fit::network}));
    }
    if (!is_headed(column, kEndHeadings) && !is_headed(column, kLastHeadings)) continue;
    for (const Extent extent : {Extent::last, Extent::length}) {
      if (const Place place = tally({column, extent}).example({Fit::network, Fit::loose}); place.line != 0)
        ask({column, extent}, place);
    }
  }
}

std::string Readings::option(size_t column) const {
  return fmt::format("--column {}-{}", choice_.addresses + 1, column + 1);
}

void Readings::ask(Reading reading, Place place) const {
  const Tally& count = tally({reading.column, Extent::count});
  const bool may_count =
      reading.extent == Extent::count || (count.is_all_networks() && count.digest != tally(reading).digest);
  std::string options = reading.extent == Extent::count ? "" : option(reading.column) + " if so, ";
  if (may_count) options += option(reading.column) + ":count if it is a number of addresses, ";
  throw InputError("line {}: does {} give the size of the network? Say {}or {} for single addresses",
                   place.line, quote(place.cell), options, option(choice_.addresses));
}

}  // namespace seawall::rules
