#include "store/gateway_end.hpp"

#include <spdlog/spdlog.h>

#include "store/marks.hpp"

namespace seawall::store {
namespace {

constexpr std::uint32_t kFileFormat = 1;

/// Zero, which proves nothing, if the file is missing, damaged or another mesh's.
KeptMarks load(const Path& file, std::uint64_t authority) {
  if (!exists(file)) return {};
  const auto stored = mesh::decode<wire::StoredMark>(as_bytes(read_file(file)));
  const bool is_whole =
      stored && stored->format() == kFileFormat && from_wire(stored->mark()) == from_wire(stored->copy());
  if (!is_whole || (stored->authority() != 0 && stored->authority() != authority)) return {};
  const Mark former = from_wire(stored->former());
  return {from_wire(stored->mark()), former == from_wire(stored->former_copy()) ? former : Mark{},
          stored->is_first()};
}

}  // namespace

void KeptMarks::take(Mark mark) {
  if (mark == Mark{}) return;
  const bool is_back =
      is_first ? mark.epoch.founded_ms < newest.epoch.founded_ms
               : former != Mark{} && mark.epoch.founded_ms == former.epoch.founded_ms && mark > former;
  if (mark <= newest && !is_back) return;
  if (is_back || mark.epoch.is_forced || mark.epoch.follows_forcing) {
    former = {};
    is_first = false;
  } else if (newest == Mark{}) {
    is_first = true;
  } else if (mark.epoch.founded_ms != newest.epoch.founded_ms && former == Mark{} && !is_first) {
    former = newest;
  }
  // An abandoned store may have led in a later term, which the one that replaced it must hear of.
  newest = {mark.epoch, std::max(mark.term, newest.term), mark.log};
}

void KeptMarks::adopt(std::uint64_t founded_ms) {
  if (founded_ms == newest.epoch.founded_ms) *this = {newest};
}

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
  const KeptMarks before = kept_;
  kept_.take(from_wire(message->mark()));
  kept_.adopt(message->adopted_founding());
  if (kept_ != before) {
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
  *stored.mutable_mark() = *stored.mutable_copy() = to_wire(kept_.newest);
  *stored.mutable_former() = *stored.mutable_former_copy() = to_wire(kept_.former);
  stored.set_is_first(kept_.is_first);
  const auto write = [file = file_, bytes = stored.SerializeAsString(), marks = kept_] {
    write_file(file, bytes);
    return marks;
  };
  thread_.run(write, [this](const Outcome<KeptMarks>& written) {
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
  *message.mutable_mark() = to_wire(saved_.newest);
  if (saved_.former != Mark{}) *message.mutable_former() = to_wire(saved_.former);
  message.set_is_first(saved_.is_first);
  mesh_.send_datagram(question.from, mesh::Topic::store, as_bytes(message.SerializeAsString()));
}

}  // namespace seawall::store
