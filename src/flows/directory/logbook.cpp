#include "flows/directory/logbook.hpp"

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <fstream>

#include "base/unique_fd.hpp"

namespace seawall::flows {
namespace {

constexpr char kFormat = 1;
constexpr size_t kLeastRewriteBytes = size_t{1} << 20;
constexpr Duration kSyncPeriod = 1s;

/// A disk that fails is no reason to stop.
void sync(const Path& path) {
  const UniqueFd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (fd) ::fdatasync(fd.get());
}

void add_record(std::string& bytes, const Update& update) {
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::util::SerializeDelimitedToZeroCopyStream(update, &stream);
}

}  // namespace

Logbook::Logbook(Path file, Publisher& publisher, Directory& others, Instant now)
    : file_(std::move(file)), publisher_(publisher), others_(others) {
  read(others, now);
  rewrite();
  publisher.on_update([this](const Update& update) { append(update); });
  writer_ = std::jthread([this](const std::stop_token& stop) { keep_writing(stop); });
  syncer_ = std::jthread([this](const std::stop_token& stop) { keep_syncing(stop); });
}

void Logbook::keep_syncing(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any alarm;
  while (!stop.stop_requested()) {
    const bool was_replaced = is_replaced_.exchange(false);
    if (is_dirty_.exchange(false) || was_replaced) sync(file_);
    if (was_replaced) sync(file_.parent_path());
    alarm.wait_for(lock, stop, kSyncPeriod, [] { return false; });
  }
}

void Logbook::read(Directory& others, Instant now) {
  std::ifstream in(file_, std::ios::binary);
  if (in.get() != kFormat) return;
  google::protobuf::io::IstreamInputStream stream(&in);
  const NodeId self = publisher_.run().gateway;
  // Runs are in order, and each is taken to have ended a moment after the one before.
  Instant end = now - 1s;
  for (Update update; google::protobuf::util::ParseDelimitedFromZeroCopyStream(&update, &stream, nullptr);
       update.Clear()) {
    if (update.gateway() != self.value) continue;
    update.clear_ended_ms_ago();
    update.clear_is_bequeathed();
    if (others.find_run({update.run()}) == nullptr) others.end_runs(self, end += 10ms);
    others.apply(update, now);
  }
  others.end_runs(self, now);
}

void Logbook::append(const Update& update) {
  std::string record;
  add_record(record, update);
  written_bytes_ += record.size();
  if (written_bytes_ > rewrite_at_bytes_) return rewrite();
  const std::scoped_lock lock(mutex_);
  backlog_.bytes += record;
  has_backlog_.notify_one();
}

void Logbook::rewrite() {
  std::string bytes(1, kFormat);
  const auto write = [&bytes](const Update& update) { add_record(bytes, update); };
  for (const RunId id : others_.runs_of(publisher_.run().gateway))
    make_snapshot(id, *others_.find_run(id), {}, write);
  make_snapshot(publisher_.id(), publisher_.run(), {}, write);
  written_bytes_ = bytes.size();
  rewrite_at_bytes_ = 4 * written_bytes_ + kLeastRewriteBytes;
  const std::scoped_lock lock(mutex_);
  backlog_ = {std::move(bytes), true};
  has_backlog_.notify_one();
}

void Logbook::keep_writing(const std::stop_token& stop) {
  const Path fresh = Path(file_).concat(".new");
  std::ofstream out;
  std::error_code full_disk_is_no_reason_to_stop;
  std::unique_lock lock(mutex_);
  while (has_backlog_.wait(lock, stop, [this] { return !backlog_.bytes.empty(); })) {
    const Backlog batch = std::exchange(backlog_, {});
    lock.unlock();
    if (batch.replaces_file) {
      out = std::ofstream(fresh, std::ios::binary);
      permissions(fresh, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write,
                  full_disk_is_no_reason_to_stop);
    }
    if (out << batch.bytes << std::flush && batch.replaces_file) {
      std::filesystem::rename(fresh, file_, full_disk_is_no_reason_to_stop);
      is_replaced_ = true;
    }
    is_dirty_ = true;
    lock.lock();
  }
}

}  // namespace seawall::flows
