#include "node/shard_node.hpp"

#include <sys/prctl.h>

#include <boost/asio/io_context.hpp>

#include "base/error.hpp"
#include "identity/profile.hpp"
#include "mesh/udp_lane.hpp"
#include "node/shard_node.pb.h"

namespace seawall::node {
namespace {

void send_config(Node& node, ipc::ShardPool& shards, ipc::ShardId id) {
  ShardConfig config;
  config.set_index(id.index);
  config.set_generation(id.generation);
  config.set_shards(shards.size());
  config.set_gateway(node.self().id.value);
  config.set_gateway_run(node.mesh().run().value);
  config.set_mesh_text(node.profile().mesh_text);
  for (const std::string& name : node.config().recorded_slots) config.add_recorded_slots(name);
  config.set_config_directory(node.profile().folder);
  config.set_state_directory(node.directories().state);
  config.set_runtime_directory(node.directories().runtime);
  shards.send(id.index, ipc::Subject::config, config.SerializeAsString());
}

}  // namespace

ShardNode::ShardNode(UniqueFd channel)
    : loop_(std::make_unique<Loop>(1)), channel_(ipc::open_channel(*loop_, std::move(channel))) {
  configure(channel_->await(ipc::Subject::config));
  std::vector<UniqueFd> access = channel_->await(ipc::Subject::mesh).descriptors;
  lane_ = std::make_unique<mesh::UdpLane>(
      *loop_, mesh::LaneAccess{std::move(access.at(0)), std::move(access.at(1)), std::move(access.at(2))});
  channel_->on_receive(ipc::Subject::config, [this](const ipc::Message& message) {
    configure(message);
    for (const auto& handler : reload_handlers_) handler();
  });
}

ShardNode::~ShardNode() = default;

mesh::Mesh& ShardNode::mesh() {
  return lane_->mesh();
}

void ShardNode::configure(const ipc::Message& message) {
  const auto config = mesh::decode<ShardConfig>(as_bytes(message.bytes)).value();
  id_ = {config.index(), config.generation()};
  shard_count_ = config.shards();
  gateway_ = {config.gateway()};
  gateway_run_ = {config.gateway_run()};
  directories_ = {config.config_directory(), config.state_directory(), config.runtime_directory()};
  config_ = config::parse_mesh_config(config.mesh_text(), directories_.config / identity::files::kMesh);
  config_.recorded_slots.assign(config.recorded_slots().begin(), config.recorded_slots().end());
}

void ShardNode::run(Duration turn) {
  // A signal to the whole process group is for the supervisor, which drains its shards.
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) std::signal(number, SIG_IGN);
  ::prctl(PR_SET_NAME, "seawall-shard");
  drop_capabilities();
  run_in_turns(*loop_, turn, turn);
}

ShardConfigurer::ShardConfigurer(Node& node, ipc::ShardPool& shards) {
  node.lanes().set_packet_lanes(shards.size());
  shards.on_start([&](ipc::ShardId id) {
    send_config(node, shards, id);
    const mesh::LaneAccess access = node.lanes().open_lane(mesh::packet_lane(id.index));
    shards.send(id.index, ipc::Subject::mesh, {},
                {access.socket.get(), access.peers.get(), access.keys.get()});
  });
  shards.on_exit([&](ipc::ShardId id) { node.lanes().close_lane(mesh::packet_lane(id.index)); });
  node.on_reload([&] {
    for (size_t index = 0; index < shards.size(); ++index) send_config(node, shards, shards.id(index));
  });
}

}  // namespace seawall::node
