#include "proxy/http/route.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/random.hpp"

namespace seawall::proxy {

std::uint64_t route_of(const Head& request) {
  std::string route = request.method;
  const absl::string_view target = request.target;
  for (const absl::string_view segment : absl::StrSplit(target.substr(0, target.find('?')), '/')) {
    if (segment.empty()) continue;
    route += '/';
    if (std::ranges::none_of(segment, absl::ascii_isdigit)) route.append(segment.data(), segment.size());
  }
  absl::AsciiStrToLower(&route);
  return stable_hash(route);
}

std::string route_text(const Head& request) {
  const absl::string_view target = request.target;
  std::vector<absl::string_view> segments = absl::StrSplit(target.substr(0, target.find('?')), '/');
  for (absl::string_view& segment : segments) {
    const bool is_version = segment.size() == 2 && segment[0] == 'v';
    if (!is_version && std::ranges::any_of(segment, absl::ascii_isdigit)) segment = "*";
  }
  return request.method + ' ' + absl::StrJoin(segments, "/");
}

}  // namespace seawall::proxy
