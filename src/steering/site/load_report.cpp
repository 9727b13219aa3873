#include "steering/site/load_report.hpp"

namespace seawall::steering {

wire::Report report_loads(const config::Site& site, const std::vector<LinkLoad>& loads) {
  wire::Report report;
  report.set_format(kWireFormat);
  for (size_t index = 0; index < loads.size(); ++index) {
    wire::Report::Link& link = *report.add_links();
    link.set_neighbour(site.neighbours[index].name);
    link.set_bits_per_s(static_cast<float>(loads[index].bits_per_s));
    link.set_packets_per_s(static_cast<float>(loads[index].packets_per_s));
    link.set_clean_bits_per_s(static_cast<float>(loads[index].clean_bits_per_s));
    link.set_clipped(loads[index].clipped);
  }
  return report;
}

/// A datagram needs no acknowledgement to come back through a flooded link.
void send_report(mesh::Mesh& mesh, config::NodeId controller, const wire::Report& report) {
  const std::string bytes = report.SerializeAsString();
  if (bytes.size() <= mesh::kMaxDatagramBytes) {
    mesh.send_datagram(controller, mesh::Topic::load, as_bytes(bytes));
  } else if (mesh.backlog_bytes(controller, mesh::Topic::load) <= bytes.size()) {
    mesh.send_message(controller, mesh::Topic::load, as_bytes(bytes));
  }
}

}  // namespace seawall::steering
