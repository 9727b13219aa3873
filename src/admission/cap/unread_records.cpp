#include "admission/cap/unread_records.hpp"

#include "admission/cap.pb.h"
#include "node/node.hpp"

namespace seawall::admission {
namespace {

using config::NodeId;

class UnreadRecords {
 public:
  explicit UnreadRecords(node::Node& node) : node_(node) {}

  void on_record(const mesh::Peer& from, ByteView sealed) {
    const config::Gateway* gateway = node_.config().find_gateway(from.id);
    if (gateway == nullptr) return;
    Record& record = records_[from.id];
    record.copy.set_gateway(gateway->name);
    record.copy.set_sealed(std::string(as_text(sealed)));
    record.origin = gateway->origin;
    record.siblings.clear();
    for (const config::Gateway& sibling : node_.config().find_origin(gateway->origin)->gateways)
      record.siblings.insert(sibling.id);
  }

  void on_session(const mesh::Peer& peer) {
    const config::Gateway* gateway = node_.config().find_gateway(peer.id);
    if (gateway == nullptr) return;
    for (const auto& [id, record] : records_) {
      const config::Gateway* owner = node_.config().find_gateway(id);
      const bool has_left = owner == nullptr || owner->origin != record.origin;
      if (has_left && record.origin == gateway->origin && !record.has_sibling_in(node_.config()))
        send(peer.id, mesh::Topic::unread_left, record.copy.SerializeAsString());
    }
    send(peer.id, mesh::Topic::unread, records_[peer.id].copy.sealed());
  }

 private:
  struct Record {
    UnreadLeft copy;
    std::string origin;
    std::set<NodeId> siblings;  ///< Any that stays takes its requests over unasked.

    [[nodiscard]] bool has_sibling_in(const config::MeshConfig& config) const {
      return std::ranges::any_of(siblings, [&](NodeId id) {
        const config::Gateway* heir = config.find_gateway(id);
        return heir != nullptr && heir->origin == origin;
      });
    }
  };

  void send(NodeId to, mesh::Topic topic, std::string_view bytes) {
    node_.mesh().send_message(to, topic, as_bytes(bytes));
  }

  node::Node& node_;
  std::map<NodeId, Record> records_;
};

}  // namespace

void hold_unread_records(node::Node& node) {
  const auto records = std::make_shared<UnreadRecords>(node);
  node.mesh().on_receive(mesh::Topic::unread, std::bind_front(&UnreadRecords::on_record, records));
  node.mesh().on_session(std::bind_front(&UnreadRecords::on_session, records));
}

}  // namespace seawall::admission
