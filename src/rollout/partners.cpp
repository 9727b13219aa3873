#include "rollout/partners.hpp"

#include "base/error.hpp"
#include "rollout/wire.pb.h"

namespace seawall::rollout {

Partners::Partners(rules::PrefixSet prefixes, Version version)
    : prefixes_(std::move(prefixes)), version_(version) {
  rules::PageWriter writer;
  for (const Prefix& prefix : prefixes_.outermost()) writer.add({{{{prefix}, rules::Action::allow}}});
  wire::Partners partners;
  for (std::string& page : std::move(writer).finish().pages) partners.add_pages(std::move(page));
  digest_ = std::hash<std::string>()(partners.SerializeAsString());
  partners.set_digest(digest_);
  partners.set_version(version.value);
  message_ = encode(partners);
}

Partners Partners::shared_with(const Partners& other) const {
  std::vector<Prefix> all;
  std::ranges::merge(prefixes_.outermost(), other.prefixes_.outermost(), std::back_inserter(all));
  rules::PrefixSet shared;
  for (const Prefix& prefix : all) {
    if (prefixes_.container_of(prefix) && other.prefixes_.container_of(prefix)) shared.append(prefix);
  }
  return Partners(std::move(shared), version_);
}

std::optional<Partners> Partners::from_message(ByteView message) try {
  const auto decoded = decode<wire::Partners>(message);
  if (!decoded) return std::nullopt;
  Partners partners;
  const std::vector<std::string> pages(decoded->pages().begin(), decoded->pages().end());
  for (const rules::Record& record : rules::read_all(pages))
    partners.prefixes_.append(record.rule.match.source);
  partners.message_ = as_text(message);
  partners.digest_ = decoded->digest();
  partners.version_ = {decoded->version()};
  return partners;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace seawall::rollout
