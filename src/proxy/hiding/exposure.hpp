// No search of answers finds every form of an address, so an application should have none worth finding.
#pragma once

#include <string>

#include "config/mesh_config.hpp"

namespace seawall::proxy {

/// Whether it is a public address that the origin's `public_applications` does not list.
bool exposes(const config::Origin& origin, const IpAddress& application);
/// The risk and its remedies, as sentences for the operator.
std::string explain_exposure(const IpAddress& application);

}  // namespace seawall::proxy
