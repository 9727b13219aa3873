#include "proxy/checks/host_choice.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/address.hpp"
#include "proxy/tls/certificates.hpp"

namespace seawall::proxy {

HostChoice::HostChoice(const wire::Service& service)
    : address_(service.endpoints(0)),
      is_known_(!service.health_host().empty()),
      is_named_(is_known_),
      serves_https_(!service.certificate().empty()) {
  const Endpoint endpoint = Endpoint::parse(service.endpoints(0)).value();
  const std::string port =
      endpoint.port == (serves_https_ ? 443 : 80) ? "" : fmt::format(":{}", endpoint.port);
  if (is_known_) names_.push_back(service.health_host());
  std::set<std::string> listed(names_.begin(), names_.end());
  std::set<std::string> guessed;
  const auto add = [&](const std::string& name) {
    const bool is_wildcard = name.starts_with('*');
    const std::string host = (is_wildcard ? "www" + name.substr(1) : name) + port;
    if ((is_wildcard ? guessed : listed).insert(host).second)
      (is_wildcard ? guesses_ : names_).push_back(host);
  };
  std::ranges::for_each(service.hosts(), add);
  if (serves_https_)
    std::ranges::for_each(host_names(read_certified_keys(service.certificate(), service.key())), add);
  if (!service.application_name().empty()) names_.push_back(service.application_name());
  names_.push_back(address_);
}

const std::string& HostChoice::name() const {
  if (is_guessing_) return guesses_.front();
  return is_on_trial_ ? names_[tried_] : names_.front();
}

std::string HostChoice::describe() const {
  return fmt::format("{} {} {}", names_, guesses_, serves_https_);
}

void HostChoice::resume(const HostChoice& before) {
  const std::multiset<std::string> earlier(before.names_.begin(), before.names_.end());
  const std::multiset<std::string> listed(names_.begin(), names_.end());
  for (const std::string& guess : guesses_) {
    if (earlier.count(guess) > listed.count(guess)) names_.push_back(guess);
  }
  for (const std::string& name : names_) {
    if (before.failing_.contains(name)) failing_.insert(name);
  }
  needs_https_ = before.needs_https_;
  prefer(before.names_.front());
  if (names_.front() != before.names_.front()) return;
  is_known_ |= before.is_known_ && !before.is_named_;
}

bool HostChoice::prefer(const std::string& name) {
  if (is_known_) return false;
  if (std::ranges::count(guesses_, name) > std::ranges::count(names_, name)) names_.push_back(name);
  std::ranges::rotate(names_, std::ranges::find(names_, name));
  return names_.front() == name;
}

std::optional<bool> HostChoice::judge(int status) {
  const bool passed = status >= 200 && status < 400;
  if (std::exchange(is_guessing_, false)) {
    std::ranges::rotate(guesses_, guesses_.begin() + 1);
    if (status / 100 != 2) return std::nullopt;
    names_.insert(names_.begin(), guesses_.back());
  }
  if (std::exchange(is_on_trial_, false)) {
    if (status / 100 != 2 && (tried_ != 0 || status < 500)) return std::nullopt;
    std::swap(names_.front(), names_[tried_]);
    needs_https_ = true;
  }
  // A path that has never passed may be a wrong one, which only the redirect has hidden.
  if (!is_settled_ && status / 100 == 4 && std::exchange(needs_https_, false)) return std::nullopt;
  is_settled_ |= status / 100 == 2;
  if (passed && !is_settled_) begin_trial();
  is_in_doubt_ &= !passed;
  if (is_known_ && !is_named_ && is_in_doubt_ && status / 100 == 4) begin_trial();
  is_known_ |= passed;
  if (is_known_) return passed;
  if (status >= 500) failing_.insert(name());
  if (status >= 400 && status < 500) failing_.erase(name());
  std::ranges::rotate(names_, names_.begin() + 1);
  const bool objects_only_to_name = failing_.empty() && (status == 400 || status == 403 || status == 421);
  is_guessing_ = objects_only_to_name && names_.back() == address_ && !guesses_.empty();
  return objects_only_to_name;
}

// The bare address is left out, since a server's default site may pass whatever ails the application.
void HostChoice::begin_trial() {
  do {
    tried_ = is_named_ ? 0 : (tried_ + 1) % names_.size();
  } while (tried_ != 0 && names_[tried_] == address_);
  is_on_trial_ = tried_ != 0 || (serves_https_ && !needs_https_);
}

}  // namespace seawall::proxy
