#include "rules/list_json.hpp"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <deque>
#include <map>
#include <set>

#include "base/error.hpp"
#include "base/json.hpp"
#include "rules/list_entry.hpp"
#include "rules/list_extent.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

using Json = nlohmann::json;

bool is_spamhaus(std::string_view file) {
  const std::string_view start = trim_start(file);
  const Json first = Json::parse(start.substr(0, start.find('\n')), nullptr, false);
  return first.is_object() && (first.contains("cidr") ||
                               (first.contains("asn") && std::none_of(first.begin(), first.end(),
                                                                      std::mem_fn(&Json::is_structured))) ||
                               (first.contains("records") && first.at("records").is_number()));
}

/// One object a line, and a last one that counts the others.
std::vector<Prefix> parse_spamhaus(std::string_view file) {
  std::vector<Prefix> prefixes;
  std::optional<size_t> promised;
  size_t line = 0;
  for (const absl::string_view piece : absl::StrSplit(view(file), '\n')) {
    const std::string_view text(piece.data(), piece.size());
    ++line;
    if (trim(text).empty()) continue;
    const Json object = parse_json(text, fmt::format("line {}", line));
    if (const auto records = object.find("records");
        records != object.end() && records->is_number_unsigned()) {
      promised = records->get<size_t>();
      continue;
    }
    const auto cidr = object.find("cidr");
    if (cidr == object.end() || !cidr->is_string())
      throw InputError(R"(line {} has no "cidr", nor a count of "records")", line);
    const auto prefix = Prefix::parse(cidr->get<std::string>());
    if (!prefix) fail_entry(line, cidr->get<std::string>());
    prefixes.push_back(*prefix);
  }
  if (!promised) fail_cut("the closing line, with \"records\", is missing");
  if (*promised != prefixes.size()) {
    fail_cut(fmt::format("it promises {} records, and has {}", *promised, prefixes.size()));
  }
  return prefixes;
}

/// The texts in a document's arrays, by the path of their field. Those outside any array describe the
/// document, or the caller whom an error page turned away.
class Document {
 public:
  explicit Document(const Json& root) { visit(root, false); }

  std::vector<Prefix> entries(std::string_view wanted) && {
    std::erase_if(fields_, [&](const auto& named) {
      return wanted.empty() ? named.second.prefixes.empty() || is_error(named.first)
                            : !ends_in(named.first, wanted);
    });
    if (std::ranges::all_of(fields_, [](const auto& named) { return named.second.prefixes.empty(); })) {
      if (wanted.empty()) throw InputError("the file is JSON with no array of addresses");
      throw InputError("the file has no addresses in a field {}", quote(wanted));
    }
    if (wanted.empty()) check_one_field();
    std::vector<Prefix> prefixes;
    for (const auto& [path, field] : fields_) {
      if (field.stray) {
        throw InputError("field {}: {} is not an address, a prefix or a range", name_of(path),
                         quote(*field.stray));
      }
      std::ranges::copy(has_lengths(path, field, !wanted.empty()) ? field.networks : field.prefixes,
                        std::back_inserter(prefixes));
    }
    return prefixes;
  }

 private:
  using Path = std::vector<std::string_view>;  ///< The innermost name first.

  struct Length {
    std::string name;
    std::string text;
    bool is_vague;
  };

  struct Field {
    std::vector<Prefix> prefixes;
    std::optional<std::string> stray;  ///< The first text that is no entry.
    std::vector<Prefix> networks;      ///< The prefixes, with the lengths that another field may give.
    std::string length_name;
    bool is_vague = false;  ///< That field's name may mean something else.
    size_t fits = 0;        ///< Entries that make a network with it.
    size_t misfits = 0;
  };

  static std::string name_of(const Path& path) {
    return quote(fmt::to_string(fmt::join(path.rbegin(), path.rend(), ".")));
  }

  static bool is_error(const Path& path) {
    return std::ranges::any_of(
        path, [](std::string_view name) { return is_word(name, "error") || is_word(name, "errors"); });
  }

  /// So that ip_prefix and ipv6_prefix are one.
  static std::string without_family(const Path& path) {
    return absl::StrReplaceAll(
        absl::AsciiStrToLower(fmt::to_string(fmt::join(path, "."))),
        {{"ip", ""}, {"v4", ""}, {"v6", ""}, {"4", ""}, {"6", ""}, {"_", ""}, {"-", ""}});
  }

  static bool may_be_network(std::string_view address, std::string_view size) {
    return std::ranges::any_of(kExtents,
                               [&](Extent extent) { return fit_of(address, size, extent) == Fit::network; });
  }

  /// Whether `wanted` is the path's last names, joined by dots.
  static bool ends_in(const Path& path, std::string_view wanted) {
    for (const std::string_view name : path) {
      if (!absl::EndsWithIgnoreCase(view(wanted), view(name))) return false;
      wanted.remove_suffix(name.size());
      if (!wanted.ends_with('.')) return wanted.empty();
      wanted.remove_suffix(1);
    }
    return false;
  }

  void visit(const Json& value, bool in_array) {
    if (value.is_array()) {
      for (const Json& item : value) item.is_array() ? visit_row(item) : visit(item, true);
    } else if (value.is_object()) {
      for (auto item = value.begin(); item != value.end(); ++item) {
        path_.emplace(path_.begin(), item.key());
        if (item->is_string() && in_array) {
          add_member(item->get_ref<const std::string&>(), value);
        } else {
          visit(*item, in_array);
        }
        path_.erase(path_.begin());
      }
    } else if (value.is_string() && in_array) {
      add(fields_[path_], value.get_ref<const std::string&>());
    }
  }

  /// An array within an array is a table's row, and its fields are named by number.
  void visit_row(const Json& row) {
    for (size_t column = 0; column < row.size(); ++column) {
      if (column >= kMaxFields) throw InputError("an entry has over {} fields", kMaxFields);
      if (column == column_names_.size()) column_names_.push_back(std::to_string(column + 1));
      path_.emplace(path_.begin(), column_names_[column]);
      if (row[column].is_string() && column + 1 < row.size() && row[column + 1].is_primitive()) {
        add_member(row[column].get_ref<const std::string&>(), Json::object({{"size", row[column + 1]}}));
      } else {
        visit(row[column], true);
      }
      path_.erase(path_.begin());
    }
  }

  /// An address may be a network, if its object has a field for the length or netmask.
  void add_member(const std::string& text, const Json& object) {
    const auto address = IpAddress::parse(text);
    if (address && is_heading(path_.front(), kSizeHeadings)) return;
    Field& field = fields_[path_];
    add(field, text);
    const auto length = address ? length_in(object, text) : std::nullopt;
    if (!length || fit_of(text, length->text, Extent::length) == Fit::single) return;
    const std::vector<Prefix> entry = read_extent(text, length->text, Extent::length);
    const bool is_network = !entry.empty() && entry[0].address() == address;
    ++((length->is_vague ? may_be_network(text, length->text) : is_network) ? field.fits : field.misfits);
    if (is_network) field.networks.back() = entry[0];
    field.length_name = length->name;
    field.is_vague |= length->is_vague;
  }

  [[nodiscard]] std::optional<Length> length_in(const Json& object, std::string_view address) const {
    if (object.size() > kMaxFields) throw InputError("an entry has over {} fields", kMaxFields);
    std::optional<Length> vague;
    for (const auto& [name, value] : object.items()) {
      if (!value.is_string() && !value.is_number()) continue;
      const std::string size = value.is_string() ? value.get<std::string>() : value.dump();
      const bool is_of_nftables = name == "len" && path_.size() > 1 && path_[1] == "prefix";
      if (is_of_nftables || is_heading(name, kSizeHeadings)) return Length{name, size, false};
      if (is_heading(name, kVagueSizeHeadings) && !is_entry(size) &&
          (!vague || may_be_network(address, size)))
        vague = {name, size, true};
    }
    return vague;
  }

  /// Only a clear name that every entry bears out will do. A host's record may name the network that it is
  /// in.
  static bool has_lengths(const Path& path, const Field& field, bool is_named) {
    if (!field.is_vague && field.misfits == 0) return true;
    if (field.fits > 0 && field.fits >= field.misfits) {
      throw InputError(
          "does the field {} give the size of each network in {}? If so, name it prefix_length and give each "
          "network's first address, or else remove it",
          quote(field.length_name), name_of(path));
    }
    if (field.is_vague || is_named) return false;
    throw InputError(
        "the fields {} and {} make no networks; name the first with --column for single addresses",
        name_of(path), quote(field.length_name));
  }

  void add(Field& field, std::string_view text) {
    const std::vector<Prefix> entry = parse_list_entry(text);
    if (entry.empty() && !text.empty() && !field.stray) field.stray = text;
    field.prefixes.insert(field.prefixes.end(), entry.begin(), entry.end());
    field.networks.insert(field.networks.end(), entry.begin(), entry.end());
    check_prefix_count(prefix_count_ += entry.size());
  }

  /// Or one for each family.
  void check_one_field() const {
    std::set<std::string> meanings;
    std::array<size_t, 2> of_family{};
    std::vector<std::string> names;
    for (const auto& [path, field] : fields_) {
      meanings.insert(without_family(path));
      for (const bool is_v4 : {true, false})
        of_family[is_v4 ? 0 : 1] +=
            std::ranges::any_of(field.prefixes,
                                [&](const Prefix& it) { return it.address().is_v4() == is_v4; })
                ? 1
                : 0;
      if (names.size() < kMaxNamesShown) names.push_back(name_of(path));
    }
    if (meanings.size() > 1 || std::ranges::max(of_family) > 1)
      throw InputError("several fields hold addresses ({}); name one with --column", fmt::join(names, ", "));
  }

  static constexpr size_t kMaxNamesShown = 12;
  static constexpr size_t kMaxFields = 1000;
  std::deque<std::string> column_names_;
  Path path_;
  std::map<Path, Field> fields_;
  size_t prefix_count_ = 0;
};

}  // namespace

// A table's title may be in brackets too.
bool is_json_list(std::string_view file) {
  const std::string_view start = trim_start(file);
  if (!start.starts_with('[')) return start.starts_with('{');
  const std::string_view inside = trim_start(start.substr(1));
  return inside.empty() || absl::StrContains("[]{\"", inside.front());
}

std::vector<Prefix> parse_json_list(std::string_view file, std::string_view field) {
  if (is_spamhaus(file)) return parse_spamhaus(file);
  const Json root = parse_json(file, "the file");
  return Document(root).entries(field);
}

}  // namespace seawall::rules
