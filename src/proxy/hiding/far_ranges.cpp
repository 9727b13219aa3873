#include "proxy/hiding/far_ranges.hpp"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "proxy/http/request_id.hpp"

namespace seawall::proxy {

std::shared_ptr<SearchedFile> FarRanges::file_for(const Hider& hider, const Viewer& viewer) {
  constexpr size_t kMaxFiles = 64;
  std::string key = viewer.request.target + '\n';
  for (const IpAddress& address : hider.hidden()) absl::StrAppend(&key, address.to_string(), " ");
  for (const IpAddress& address : viewer.also_hidden) absl::StrAppend(&key, address.to_string(), " ");
  for (const Field& field : viewer.request.fields) {
    if (!field.is("Range") && !field.is("If-Range") && !field.is(kRequestIdField))
      absl::StrAppend(&key, "\n", field.name, ":", field.value);
  }
  const auto found = std::ranges::find_if(files_, [&](const auto& entry) { return entry.first == key; });
  if (found != files_.end()) {
    std::rotate(found, found + 1, files_.end());
  } else {
    if (files_.size() == kMaxFiles) files_.pop_front();
    files_.emplace_back(std::move(key), std::make_shared<SearchedFile>());
  }
  return files_.back().second;
}

}  // namespace seawall::proxy
