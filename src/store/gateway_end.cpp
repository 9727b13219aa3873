#include "store/gateway_end.hpp"

#include <spdlog/spdlog.h>

#include "store/marks.hpp"

namespace seawall::store {
namespace {

constexpr std::uint32_t kFileFormat = 1;

/// Zero, which proves nothing, if the file is missing, damaged or another mesh's.
Mark load(const Path& file, std::uint64_t authority) {
  if (!exists(file)) return {};
  const auto stored = mesh::decode<wire::StoredMark>(as_bytes(read_file(file)));
  const bool is_whole =
      stored && stored->format() == kFileFormat && from_wire(stored->mark()) == from_wire(stored->copy());
  if (!is_whole || (stored->authority() != 0 && stored->authority() != authority)) return {};
  return from_wire(stored->mark());
}

}  // namespace

GatewayEnd::GatewayEnd(node::Node& node)
    : mesh_(node.mesh()),
      file_(node.directories().state / "store-mark"),
      authority_(node.authority()),
      saved_(load(file_, authority_)),
      kept_(saved_),
      thread_(node.loop(), 1) {
  mesh_.on_receive(mesh::Topic::store, std::bind_front(&GatewayEnd::receive, this));
}

void GatewayEnd::receive(const mesh::Peer& from, ByteView payload) {
  const auto message = mesh::decode<wire::MarkExchange>(payload);
  if (!message || from.role != config::Role::controller) return;
  const Question question{from.id, message->asked_ns()};
  if (const Mark mark = from_wire(message->mark()); mark > kept_) {
    // An abandoned store may have led in a later term, which the one that replaced it must hear of.
    kept_ = {mark.epoch, std::max(mark.term, kept_.term), mark.log};
    brought_newest_ = question;
  } else {
    answer(question);
  }
  save();
}

void GatewayEnd::save() {
  if (saved_ == kept_ || std::exchange(is_saving_, true)) return;
  wire::StoredMark stored;
  stored.set_format(kFileFormat);
  stored.set_authority(authority_);
  *stored.mutable_mark() = *stored.mutable_copy() = to_wire(kept_);
  const auto write = [file = file_, bytes = stored.SerializeAsString(), mark = kept_] {
    write_file(file, bytes);
    return mark;
  };
  thread_.run(write, [this](const Outcome<Mark>& written) {
    is_saving_ = false;
    const bool was_failing = std::exchange(is_failing_, !written.value);
    if (!written.value) {
      if (!was_failing) spdlog::warn("cannot witness the controllers' store: {}", written.error);
      return;
    }
    saved_ = *written.value;
    answer(brought_newest_);
    save();
  });
}

void GatewayEnd::answer(Question question) {
  wire::MarkExchange message;
  message.set_asked_ns(question.asked_ns);
  *message.mutable_mark() = to_wire(saved_);
  mesh_.send_datagram(question.from, mesh::Topic::store, as_bytes(message.SerializeAsString()));
}

}  // namespace seawall::store
