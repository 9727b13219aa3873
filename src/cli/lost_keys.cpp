#include "cli/lost_keys.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/error.hpp"
#include "base/files.hpp"

namespace seawall::cli {
namespace {

std::string bare(std::string text) {
  absl::StripAsciiWhitespace(&text);
  return text.size() > 1 && text.starts_with('"') && text.ends_with('"') ? text.substr(1, text.size() - 2)
                                                                         : text;
}

}  // namespace

PickedKeys pick_lost_keys(std::string_view text, const http::Json& lost) {
  if (text.find('\0') != std::string_view::npos)
    throw InputError("the file is not plain text; save it as UTF-8");
  std::map<std::string, std::vector<std::string>> ids_by_name;
  for (const http::Json& entry : lost) {
    const std::string id = entry.at("id");
    for (const std::string& name : std::set{id, absl::AsciiStrToUpper(id), entry.value("key", id)})
      ids_by_name[name].push_back(id);
  }

  PickedKeys picked;
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(without_bom(text)), absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  for (const std::string& whole : lines) {
    const std::string line(absl::StripAsciiWhitespace(whole));
    const size_t column_end = line.find_first_of(",;\t| ", line.starts_with('"') ? line.find('"', 1) : 0);
    auto found = ids_by_name.find(bare(line));
    if (found == ids_by_name.end()) found = ids_by_name.find(bare(line.substr(0, column_end)));
    if (found == ids_by_name.end()) {
      ++picked.other_lines;
    } else if (found->second.size() > 1) {
      throw InputError("several accounts or services have lost the key {}; give its id instead, one of {}",
                       http::to_text(found->first), fmt::join(found->second, ", "));
    } else {
      picked.ids.insert(found->second.front());
    }
  }
  return picked;
}

}  // namespace seawall::cli
