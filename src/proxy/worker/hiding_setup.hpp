// The addresses that a service's answers must not name, from the setup and from this machine's routes.
#pragma once

#include "proxy/hiding/hider.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

Hider make_hider(const wire::Setup& setup, const wire::Service& service);

}  // namespace seawall::proxy
