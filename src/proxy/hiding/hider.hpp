// Takes an origin's addresses out of answers' heads and error pages.
//
// Masking only the secret addresses would give them away: an outsider would have the application echo a
// guess, and watch for the mask. So whatever is unmistakably an address is masked, secret or not. A form that
// could be an identifier is masked only if it is secret and the request did not hold it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "proxy/hiding/mentions.hpp"
#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// The outsider whom an answer is for.
struct Viewer {
  IpAddress address;
  bool uses_tls = false;
  const Head& request;  ///< It has a Host.
  std::string_view request_body;
};

class Hider {
 public:
  /// Addresses within `shown` pass, as does the viewer's own, unless they are among the `secret` ones.
  Hider(const std::vector<IpAddress>& secret, std::vector<Prefix> shown);

  /// Points URLs at the service and masks the rest. Both return whether they changed anything.
  bool clean_head(Head& head, const Viewer& viewer) const;
  /// For the whole body of a redirect or an error. JSON is masked, and any other page is replaced.
  bool clean_page(Answer& answer, const Viewer& viewer) const;
  /// For a page too long to hold. Takes from `pending` what can be judged by now, and returns it masked.
  std::string clean_part(std::string& pending, bool is_last, const Viewer& viewer) const;

 private:
  bool clean_text(std::string& text, const Viewer& viewer) const;
  [[nodiscard]] bool must_hide(const Mention& mention, const Viewer& viewer) const;
  [[nodiscard]] bool came_from(const Viewer& viewer, const IpAddress& address) const;

  absl::flat_hash_set<IpAddress> secret_;  // IPv4 in both byte orders
  std::vector<Prefix> shown_;
  bool with_ipv6_ = false;
};

bool is_compressed(const Head& head);
/// Puts a plain page in place of one that names an address or cannot be searched.
void replace_page(Answer& answer);

}  // namespace seawall::proxy
