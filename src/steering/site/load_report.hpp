// A site's load, as its daemon or its standby tells it to the controllers.
#pragma once

#include "mesh/mesh.hpp"
#include "steering/evidence/loads.hpp"
#include "steering/wire.hpp"

namespace seawall::steering {

/// `loads` are in the order of the site's neighbours.
wire::Report report_loads(const config::Site& site, const std::vector<LinkLoad>& loads);
void send_report(mesh::Mesh& mesh, config::NodeId controller, const wire::Report& report);

}  // namespace seawall::steering
