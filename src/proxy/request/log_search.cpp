#include "proxy/request/log_search.hpp"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/error.hpp"
#include "proxy/request/access_log.hpp"

namespace seawall::proxy {
namespace {

/// Much longer than any line.
constexpr size_t kBlockBytes = size_t{1} << 20;
/// No value holds it, since quotes are escaped there.
constexpr std::string_view kEntryStart = R"({"time":)";

/// In their order.
std::vector<std::string> lines_with(std::string_view text, std::string_view needle) {
  std::vector<std::string> lines;
  while (const void* found = memmem(text.data(), text.size(), needle.data(), needle.size())) {
    const size_t at = static_cast<const char*>(found) - text.data();
    // A full disk can leave another shard's half line before it, with no line's end between.
    const size_t line = text.rfind('\n', at) + 1;
    const size_t last_entry = text.substr(line, at - line).rfind(kEntryStart);
    const size_t start = line + (last_entry == std::string_view::npos ? 0 : last_entry);
    const size_t end = text.find('\n', at);
    if (end == std::string_view::npos) break;  // it is still being written
    lines.emplace_back(text.substr(start, end - start));
    text.remove_prefix(end + 1);
  }
  return lines;
}

void search_file(const Path& path, std::string_view needle, Instant deadline, LogMatches& matches) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  if (!file) throw Error("cannot read {}", path.string());
  std::string block;
  for (size_t end = file.tellg(); end > 0;) {
    matches.is_complete = matches.lines.size() <= LogMatches::kMostLines && Clock::now() < deadline;
    if (!matches.is_complete) return;
    const size_t start = end - std::min(end, kBlockBytes);
    block.resize(end - start);
    if (!file.seekg(std::streamoff(start)).read(block.data(), std::streamsize(block.size()))) return;
    // The first line may have begun before this block, so it is left to the next.
    const size_t first = start == 0 ? 0 : block.find('\n') + 1;
    const std::vector<std::string> lines = lines_with(std::string_view(block).substr(first), needle);
    matches.lines.insert(matches.lines.begin(), lines.begin(), lines.end());
    end = first < block.size() ? start + first : start;
  }
}

}  // namespace

LogMatches search_log(const Path& log, std::string_view field, std::string_view value, Instant deadline) {
  if (!std::filesystem::is_regular_file(log))
    throw Error("its access log {} is not a regular file, so search where that leads", log.string());
  const std::string needle = AccessLog::spell(field, value);
  LogMatches matches;
  search_file(log, needle, deadline, matches);
  if (const Path rotated = log.string() + ".1"; std::filesystem::is_regular_file(rotated))
    search_file(rotated, needle, deadline, matches);
  if (matches.lines.size() > LogMatches::kMostLines) {
    matches.lines.erase(matches.lines.begin(), matches.lines.end() - LogMatches::kMostLines);
    matches.is_complete = false;
  }
  return matches;
}

}  // namespace seawall::proxy
