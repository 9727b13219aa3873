#include "steering/site/load_report.hpp"

namespace seawall::steering {

wire::Report report_loads(const config::Site& site, const std::vector<LinkLoad>& loads) {
  wire::Report report;
  for (size_t index = 0; index < loads.size(); ++index) {
    wire::Report::Link& link = *report.add_links();
    link.set_neighbour(site.neighbours[index].name);
    link.set_bits_per_s(static_cast<float>(loads[index].bits_per_s));
    link.set_packets_per_s(static_cast<float>(loads[index].packets_per_s));
    link.set_clean_bits_per_s(static_cast<float>(loads[index].clean_bits_per_s));
    link.set_late_bits_per_s(static_cast<float>(loads[index].late_bits_per_s));
    link.set_junk_bits_per_s(static_cast<float>(loads[index].junk_bits_per_s));
    link.set_junk_packets_per_s(static_cast<float>(loads[index].junk_packets_per_s));
    link.set_clipped(loads[index].clipped);
  }
  return report;
}

void send_report(mesh::Mesh& mesh, config::NodeId controller, const wire::Report& report) {
  send_latest(mesh, controller, mesh::Topic::load, report.SerializeAsString());
}

}  // namespace seawall::steering
