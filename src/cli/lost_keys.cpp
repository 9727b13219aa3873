#include "cli/lost_keys.hpp"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <ranges>
#include <span>

#include "base/error.hpp"
#include "base/files.hpp"
#include "cli/key_traces.hpp"

namespace seawall::cli {
namespace {

using http::Json;

constexpr size_t kHashDigits = 32;
constexpr size_t kIdLength = kHashDigits + 17;
/// So many rows at the start, at the end and between show whose export it is.
constexpr size_t kSampleRows = 50;
/// A key that resembles more rows than this is doubtful without asking.
constexpr size_t kMaxLookAlikes = 1000;

std::string without_ellipsis(std::string text) {
  if (text.ends_with("\u2026")) text.resize(text.rfind("\u2026"));
  return text.substr(0, text.find_last_not_of('.') + 1);
}

class Picker {
 public:
  Picker(const Json& lost, const Identify& identify, const std::set<std::string>& services)
      : lost_(lost), identify_(identify), services_(services) {
    for (size_t index = 0; index < lost.size(); ++index) {
      by_hash_[hash_in(id_of(index))] = index;
      by_request_.emplace(lost[index].at("request"), index);
      if (lost[index].contains("key")) traces_.add(lost[index]["key"].get<std::string>(), index);
    }
  }

  PickedKeys run(std::string text, const Json& successes) && {
    take_ids(text);
    const KeyExport file(text);
    const std::vector<Row> rows = look_up(file, choose_rows(file));
    if (services_.empty()) require_clear_services(rows);
    std::map<std::string, size_t> rows_naming;
    for (const Row& row : rows) rows_naming[row.request] += 1;
    picked_.other_lines += file.rows().size();
    for (const Row& row : rows) judge(row, rows_naming[row.request] == 1);
    doubt_cut_keys(file, rows);
    find_prior_keys(file);
    find_successes(file, successes);

    for (const auto& [index, reason] : doubts_) {
      for (const size_t twin : entries_of(lost_[index]["request"])) {
        if (!picked_.named.contains(id_of(twin))) picked_.doubtful.emplace(id_of(twin), reason);
      }
    }
    return std::move(picked_);
  }

 private:
  struct Row {
    ExportRow source;
    Cells cells;  ///< The reading by which it has matches.
    std::vector<Match> matches;
    std::string request;  ///< If they are all of one.
    bool names_service = false;
  };

  [[nodiscard]] std::string id_of(size_t index) const { return lost_[index].at("id"); }

  [[nodiscard]] std::vector<size_t> entries_of(const std::string& request) const {
    std::vector<size_t> entries;
    for (auto [next, end] = by_request_.equal_range(request); next != end; ++next)
      entries.push_back(next->second);
    return entries;
  }

  /// Blanks the lines that come from `ledger lost`, which are not CSV.
  void take_ids(std::string& text) {
    for (size_t start = 0, end = 0; start < text.size(); start = end + 1) {
      end = std::min(text.find_first_of("\r\n", start), text.size());
      const size_t first = std::min(text.find_first_not_of(" \t\"", start), end);
      const size_t last = std::min(text.find_first_of(" \t\",;|\r\n", first), end);
      const std::string word = absl::AsciiStrToLower(text.substr(first, last - first));
      const auto entry = by_hash_.find(hash_in(word));
      const bool is_id =
          word.size() == kIdLength && word[kHashDigits] == '-' && text.compare(last, 2, "  ") == 0;
      picked_.is_whole_list |= word == "id";
      if (entry == by_hash_.end() && !is_id) continue;
      std::fill_n(&text[start], end - start, ' ');
      if (entry == by_hash_.end()) {
        ++picked_.other_lines;
      } else if (word != id_of(entry->second)) {
        picked_.ids.insert(word);  // the gateway will say what is wrong with it
      } else {
        for (const size_t twin : entries_of(lost_[entry->second]["request"])) picked_.ids.insert(id_of(twin));
      }
    }
    picked_.is_whole_list &= !picked_.ids.empty();
  }

  /// Those that are worth a look-up.
  std::set<size_t> choose_rows(const KeyExport& file) {
    const std::vector<ExportRow>& rows = file.rows();
    std::set<size_t> chosen = find_keys_without_notes(file);
    std::map<size_t, size_t> look_alikes;
    for (size_t row = 0; row < rows.size(); ++row) {
      if (row < kSampleRows || row + kSampleRows >= rows.size() || row % (rows.size() / kSampleRows) == 0)
        chosen.insert(row);
      for (const size_t index : traces_.find_in(rows[row].text)) {
        if (++look_alikes[index] <= kMaxLookAlikes) {
          chosen.insert(row);
        } else {
          doubt(index, rows[row]);
        }
      }
    }
    return chosen;
  }

  /// Only their hashes are known, so every row is hashed.
  [[nodiscard]] std::set<size_t> find_keys_without_notes(const KeyExport& file) const {
    constexpr size_t kRowsAtOnce = 1000;
    std::set<size_t> found;
    if (std::ranges::all_of(lost_, [](const Json& entry) { return entry.contains("key"); })) return found;
    for (size_t next = 0; next < file.rows().size();) {
      std::vector<Cells> readings;
      std::vector<size_t> sources;
      for (; next < file.rows().size() && readings.size() < kRowsAtOnce; ++next) {
        std::ranges::move(file.readings(file.rows()[next]), back_inserter(readings));
        sources.resize(readings.size(), next);
      }
      const auto matches = identify_(readings, false);
      for (size_t i = 0; i < readings.size(); ++i) {
        if (std::ranges::any_of(matches[i],
                                [&](const Match& match) { return by_hash_.contains(match.hash); }))
          found.insert(sources[i]);
      }
    }
    return found;
  }

  [[nodiscard]] std::vector<Row> look_up(const KeyExport& file, const std::set<size_t>& chosen) const {
    std::vector<Row> rows;
    std::vector<Cells> readings;
    std::vector<size_t> sources;
    for (const size_t index : chosen) {
      std::ranges::move(file.readings(file.rows()[index]), back_inserter(readings));
      sources.resize(readings.size(), rows.size());
      rows.push_back({file.rows()[index]});
    }
    auto matches = identify_(readings, true);
    for (size_t i = 0; i < readings.size(); ++i) {
      Row& row = rows[sources[i]];
      std::erase_if(matches[i], [&](const Match& match) {
        return !services_.empty() &&
               std::ranges::find_first_of(match.services, services_) == match.services.end();
      });
      if (!row.matches.empty() || matches[i].empty()) continue;
      row.cells = std::move(readings[i]);
      row.matches = std::move(matches[i]);
      const auto is_in_row = [&](const Match& match) {
        return std::ranges::find_first_of(match.services, std::span(row.cells).subspan(1)) !=
               match.services.end();
      };
      row.names_service = std::ranges::any_of(row.matches, is_in_row);
      if (row.names_service) std::erase_if(row.matches, std::not_fn(is_in_row));
      const std::string& request = row.matches[0].request;
      if (std::ranges::count(row.matches, request, &Match::request) == std::ssize(row.matches))
        row.request = request;
    }
    return rows;
  }

  /// A payment and its refund may have the same key. Once the ledger has forgotten the one, its row looks
  /// like the other's.
  static void require_clear_services(const std::vector<Row>& rows) {
    std::set<std::string> services;
    bool are_named = true;
    for (const Row& row : rows) {
      if (row.request.empty()) continue;
      services.insert(row.matches[0].services[0]);
      are_named &= row.names_service;
    }
    if (services.size() < 2 || are_named) return;
    throw InputError(
        "its keys are known at {}, and two services may use the same key. Add --service for each one whose "
        "requests the file lists",
        fmt::join(services, " and "));
  }

  void judge(const Row& row, bool is_alone) {
    std::set<size_t> suspects = traces_.find_in(row.source.text);
    if (row.request.empty()) {
      for (const Match& match : row.matches)
        std::ranges::copy(entries_of(match.request), inserter(suspects, suspects.end()));
    } else {
      for (const Match& match : row.matches)
        picked_.services.insert(match.services.begin(), match.services.end());
      picked_.origins.insert(row.matches[0].origin);
      for (const size_t entry : entries_of(row.request)) picked_.named.insert(id_of(entry));
      picked_.other_lines -= by_request_.contains(row.request) ? 1 : 0;
      // Its key is accounted for, unless another row has it too: one of the two may have been another key.
      for (const size_t index : is_alone ? traces_.find_in(row.cells[0]) : std::set<size_t>())
        suspects.erase(index);
      for (const std::string& cell : std::span(row.cells).subspan(1)) suspects.merge(traces_.find_in(cell));
    }
    for (const size_t index : suspects) doubt(index, row.source);
  }

  /// The keys that the ledger knows show how wide the column is at least. A longer one may have been cut to
  /// any width from there on, and its row is then unknown to the ledger, or is a second one with another's
  /// key.
  void doubt_cut_keys(const KeyExport& file, const std::vector<Row>& looked_up) {
    size_t width = 0;
    for (const Row& row : looked_up) width = std::max(width, row.request.empty() ? 0 : row.cells[0].size());
    std::multimap<std::string, size_t> longer;
    for (size_t index = 0; index < lost_.size() && width > 0; ++index) {
      if (const std::string key = lost_[index].value("key", ""); key.size() > width)
        longer.emplace(absl::AsciiStrToLower(key), index);
    }
    std::map<size_t, std::set<size_t>> suspects;  // by row
    for (size_t row = 0; row < file.rows().size() && !longer.empty(); ++row) {
      for (const Cells& cells : file.readings(file.rows()[row])) {
        // A cut may have left a space at the end, which has been trimmed.
        const std::string start = without_ellipsis(absl::AsciiStrToLower(cells[0]));
        if (start.empty() || cells[0].size() + 1 < width) continue;
        for (auto key = longer.upper_bound(start); key != longer.end() && key->first.starts_with(start);
             ++key)
          suspects[row].insert(key->second);
      }
    }
    const auto numbers = std::views::keys(suspects);
    const std::vector<Row> rows = look_up(file, {numbers.begin(), numbers.end()});
    std::multiset<std::string> requests;
    for (const Row& row : rows) requests.insert(row.request);
    for (auto row = rows.begin(); const auto& [number, indexes] : suspects) {
      if (row->request.empty() || requests.count(row->request) > 1) {
        for (const size_t index : indexes) doubt(index, row->source);
      }
      ++row;
    }
  }

  /// Those that have the very key which an item has in that field.
  static std::set<size_t> rows_with_keys(const KeyExport& file, const Json& items, const char* field) {
    std::set<std::string> keys;
    for (const Json& item : items) {
      if (const std::string key = item.value(field, ""); !key.empty())
        keys.insert({key, '"' + key + '"'});  // the ledger drops the quotes that it was sent with
    }
    std::set<size_t> chosen;
    for (size_t row = 0; row < file.rows().size() && !keys.empty(); ++row) {
      for (const Cells& cells : file.readings(file.rows()[row])) {
        if (keys.contains(cells[0])) chosen.insert(row);
      }
    }
    return chosen;
  }

  /// By their hashes, which cover the account, and serve even if the ledger has forgotten them since.
  void find_prior_keys(const KeyExport& file) {
    std::vector<Cells> readings;
    for (const size_t row : rows_with_keys(file, lost_, "prior_key"))
      std::ranges::move(file.readings(file.rows()[row]), back_inserter(readings));
    std::set<std::string> hashes;
    for (const std::vector<Match>& matches : identify_(readings, false)) {
      for (const Match& match : matches) hashes.insert(match.hash);
    }
    for (const Json& entry : lost_) {
      if (!entry.contains("prior_key")) continue;
      const std::string start = entry.value("prior_hash", "");
      const auto found = hashes.lower_bound(start);
      if (start.empty() || found == hashes.end() || !found->starts_with(start))
        picked_.past_the_file.insert(entry.at("id"));
    }
  }

  /// By the ledger's word, since another account's old request may have the same key.
  void find_successes(const KeyExport& file, const Json& successes) {
    const std::set<size_t> chosen = rows_with_keys(file, successes, "key");
    for (const Row& row : look_up(file, chosen)) {
      for (const Match& match : row.matches) picked_.successes.insert(match.request);
    }
  }

  void doubt(size_t index, const ExportRow& row) {
    if (doubts_.contains(index)) return;
    doubts_[index] = fmt::format("line {} resembles it, but does not show that it is this request by key{}",
                                 row.line, lost_[index].value("account", "").empty() ? "" : " and account");
  }

  const Json& lost_;
  const Identify& identify_;
  const std::set<std::string>& services_;
  std::map<std::string, size_t> by_hash_;
  std::multimap<std::string, size_t> by_request_;
  KeyTraces traces_;
  std::map<size_t, std::string> doubts_;
  PickedKeys picked_;
};

}  // namespace

PickedKeys pick_lost_keys(std::string_view text, const Json& lost, const Identify& identify,
                          const std::set<std::string>& services, const Json& successes) {
  if (text.find('\0') != std::string_view::npos)
    throw InputError("the file is not plain text; save it as CSV in UTF-8");
  return Picker(lost, identify, services).run(std::string(without_bom(text)), successes);
}

}  // namespace seawall::cli
