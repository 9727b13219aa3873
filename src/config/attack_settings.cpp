#include "config/attack_settings.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "config/toml_table.hpp"

namespace seawall::config {
namespace {

bool is_web_address(const std::string& url) {
  constexpr size_t kMaxBytes = 2048;
  const size_t host = url.find("://") + 3;
  const std::string scheme = absl::AsciiStrToLower(url.substr(0, host));
  return (scheme == "http://" || scheme == "https://") && host < url.size() &&
         url.find_first_of("/?#", host) != host && url.size() <= kMaxBytes &&
         std::ranges::all_of(url, absl::ascii_isgraph);
}

}  // namespace

AttackSettings read_attack_settings(TomlTable table) {
  AttackSettings settings;
  table.read("quiet_s", settings.quiet_s, 5, 3600);
  if (const auto webhook = table.find("webhook")) {
    settings.webhook = webhook->text();
    absl::StripAsciiWhitespace(&settings.webhook);
    if (!settings.webhook.empty() && !is_web_address(settings.webhook))
      webhook->fail("must be an http:// or https:// URL of up to 2,048 ASCII characters, without spaces");
  }
  table.finish();
  return settings;
}

}  // namespace seawall::config
