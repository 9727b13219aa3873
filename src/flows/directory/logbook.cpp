#include "flows/directory/logbook.hpp"

#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

namespace seawall::flows {
namespace {

constexpr char kFormat = 1;
constexpr size_t kLeastRewriteBytes = size_t{1} << 20;

}  // namespace

Logbook::Logbook(Path file, Publisher& publisher, Directory& others, NodeId self, Instant now)
    : file_(std::move(file)), publisher_(publisher), others_(others), self_(self) {
  read(others, now);
  rewrite();
  publisher.on_update([this](const Update& update) {
    append(update);
    out_.flush();
    if (written_bytes_ > rewrite_at_bytes_) rewrite();
  });
}

void Logbook::read(Directory& others, Instant now) {
  std::ifstream in(file_, std::ios::binary);
  if (in.get() != kFormat) return;
  google::protobuf::io::IstreamInputStream stream(&in);
  for (Update update; google::protobuf::util::ParseDelimitedFromZeroCopyStream(&update, &stream, nullptr);
       update.Clear()) {
    if (update.gateway() == self_.value) others.apply(update, now);
  }
  others.end_runs(self_, now);
}

void Logbook::rewrite() {
  const Path fresh = Path(file_).concat(".new");
  out_ = std::ofstream(fresh, std::ios::binary);
  out_.put(kFormat);
  written_bytes_ = 0;
  const auto write = [this](const Update& update) { append(update); };
  for (const auto& [id, run] : others_.runs()) {
    if (run.gateway != self_) continue;
    Update header = publisher_.header();
    header.set_run(id.value);
    make_snapshot(header, run.flows, write);
  }
  make_snapshot(publisher_.header(), publisher_.flows(), write);
  std::error_code full_disk_is_no_reason_to_stop;
  if (out_.flush()) std::filesystem::rename(fresh, file_, full_disk_is_no_reason_to_stop);
  rewrite_at_bytes_ = 4 * written_bytes_ + kLeastRewriteBytes;
}

void Logbook::append(const Update& update) {
  google::protobuf::util::SerializeDelimitedToOstream(update, &out_);
  written_bytes_ += update.changes().size();
}

}  // namespace seawall::flows
