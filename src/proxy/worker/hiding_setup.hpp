// Each service's hider. It changes in place, so that answers on their way are searched for the present
// addresses too.
#pragma once

#include <map>

#include "proxy/hiding/hider.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

class Hiders {
 public:
  void set_up(const wire::Setup& setup);
  void set_conditions(const wire::Conditions& conditions);
  /// It lives as long as this does, even if a later setup lacks the service.
  Hider& of(const std::string& service) { return services_.at(service).hider; }

 private:
  struct Entry {
    std::optional<Hider::Addresses> own;  // nothing while hiding is off
    Hider hider;
  };

  void renew();

  Hider::Addresses common_;
  std::vector<IpAddress> gateways_;
  std::map<std::string, Entry> services_;
};

}  // namespace seawall::proxy
