// Whatever an operator or a feed may send: rule lines, list files and backups. What parses must print and
// parse back the same, and go into a rule book.
#include <fnmatch.h>

#include <cstdlib>

#include "base/error.hpp"
#include "rules/backup.hpp"
#include "rules/list_file.hpp"
#include "rules/patterns.hpp"
#include "rules/text.hpp"

namespace seawall::rules {
namespace {

void use_as_changes(std::string_view text) {
  const std::vector<Record> records = parse_changes(text);
  for (const Record& record : records) {
    const Record again = parse_change(to_string(record));
    if (again.remove != record.remove || again.rule != record.rule || again.request != record.request)
      std::abort();
  }
  Book book;
  book.edit({.list = "fuzz", .records = records}, {});
  read_backup(write_backup(book, 0));
}

void use_as_pattern(const std::string& pattern, const std::string& text) {
  if (const auto path = normal_path(text); path && path->find("//") != std::string::npos) std::abort();
  const bool matches = matches_pattern(pattern, text);
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '?' && c != '['; };
  if (std::ranges::all_of(pattern + text, is_plain) &&
      matches != (fnmatch(pattern.c_str(), text.c_str(), FNM_NOESCAPE) == 0))
    std::abort();
}

template <class Use>
void attempt(const Use& use) {
  try {
    use();
  } catch (const InputError&) {
    return;
  }
}

}  // namespace
}  // namespace seawall::rules

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace seawall::rules;
  const std::string text(seawall::as_text({data, size}));
  // The prefixes take the fuzzer past what it would need long to guess.
  for (const std::string& input : {text, "192.0.2.1" + text, "ip,note\n192.0.2.1,x\n" + text,
                                   "192.0.2.0,192.0.2.255\n" + text, R"({"a":["192.0.2.1")" + text}) {
    attempt([&] { use_as_changes(input); });
    attempt([&] { parse_list_file(input); });
    attempt([&] { parse_list_file(input, "2"); });
    attempt([&] { parse_list_file(input, "1-2"); });
    attempt([&] { read_backup("# Seawall rules, format 1\n[" + text + "\n# end"); });
  }
  for (const char* start : {"drop requests ", "limit 5 requests path /", "count requests header a "})
    attempt([&] { use_as_changes(start + text); });
  use_as_pattern(text.substr(0, size / 3), text.substr(size / 3));
  return 0;
}
