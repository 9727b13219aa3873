#include "site/forwarding.hpp"

namespace seawall::site {

Forwarding::Forwarding(node::Node& node, filter::Dataplane& dataplane, flows::ArrivalHandler on_arrival)
    : node_(node), mesh_(node.mesh()), config_(node.config()), dataplane_(dataplane) {
  node.lanes().set_packet_lanes(dataplane.queue_count());
  tunnels_.emplace(node.loop(), node.mesh(), node.config(), static_cast<Edge&>(*this), std::move(on_arrival));
  const config::Machine& site = *node.config().find_machine(node.self().id);
  const auto neighbours =
      ReplySender::describe(node.config(), site, std::vector<announce::Session>(site.neighbours.size()));
  for (size_t index = 0; index < dataplane.queue_count(); ++index)
    threads_.push_back(
        std::make_unique<ForwardingThread>(node, index, dataplane, *tunnels_, routers_, neighbours));
}

void Forwarding::update(const config::Machine& site, const std::vector<announce::Session>& sessions) {
  neighbours_ = ReplySender::describe(config_, site, sessions);
  for (const auto& thread : threads_) thread->update(*neighbours_);
}

bool Forwarding::has_next_hop(flows::Link link, announce::Families family) const {
  const ReplySender::Neighbour& neighbour = (*neighbours_)[link];
  const auto knows_a_router = [link](const auto& thread) { return thread->has_third_party(link); };
  return (neighbour.carried & family) != 0 &&
         (neighbour.is_next_hop(family) || std::ranges::any_of(threads_, knows_a_router));
}

std::vector<flows::Link> Forwarding::dead_ends() const {
  if (!neighbours_) return {};
  std::vector<flows::Link> links = {flows::kAnyLink};
  for (size_t link = 0; link < neighbours_->size(); ++link) {
    if (!has_next_hop(link, announce::kIpv4) && !has_next_hop(link, announce::kIpv6)) {
      links.push_back(link);
    } else if ((*neighbours_)[link].is_transit) {
      return {};
    }
  }
  return links;
}

std::vector<flows::Exit> Forwarding::exits() const {
  if (!neighbours_) return {};
  std::vector<flows::Exit> exits = {{flows::kAnyLink}};
  for (size_t link = 0; link < neighbours_->size(); ++link) {
    flows::Exit& exit = (*neighbours_)[link].is_transit ? exits.front() : exits.emplace_back(link);
    for (const announce::Families family : announce::kFamilies)
      exit.families |= has_next_hop(link, family) ? family : 0;
  }
  std::erase_if(exits, [by_any = exits.front().families](const flows::Exit& exit) {
    return exit.link != flows::kAnyLink && (exit.families & ~by_any) == 0;
  });
  return exits;
}

void Forwarding::set_keys(filter::GatewaySlot slot, const filter::CookieKeys& keys,
                          std::span<const filter::CookieKeys> former) {
  dataplane_.set_former_keys(slot, former);
  dataplane_.set_keys(slot, keys);
}

void Forwarding::set_doors(const Endpoint& service, const std::optional<flows::Doors>& doors) {
  if (!doors) return dataplane_.fall_silent(service);
  dataplane_.set_doors(service, doors->doors, doors->refused_share, doors->for_regulars);
}

void Forwarding::send(const packet::Flow& flow, ByteView ip, flows::Link link) {
  threads_[mesh::packet_lane_index(flows::lane_of(mesh_, mesh_.self(), flow).lane)]->send(ip, link);
}

void Forwarding::reset_recent(mesh::RunId run) {
  for (const auto& thread : threads_) thread->reset_recent(run);
}

}  // namespace seawall::site
