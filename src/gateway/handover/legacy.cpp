#include "gateway/handover/legacy.hpp"

#include <google/protobuf/util/delimited_message_util.h>
#include <sys/mman.h>

#include "base/error.hpp"
#include "base/process.hpp"

namespace seawall::gateway {

namespace protobuf = google::protobuf;

/// Holds a descriptor's number. The name carries the format.
constexpr const char* kVariable = "SEAWALL_GATEWAY_LEGACY_1";

std::optional<Legacy> take_legacy() {
  const char* number = std::getenv(kVariable);
  if (number == nullptr) return std::nullopt;
  const UniqueFd file(std::stoi(number));
  ::unsetenv(kVariable);
  protobuf::io::FileInputStream stream(file.get());
  const auto read = [&](auto& message) {
    message.Clear();
    return protobuf::util::ParseDelimitedFromZeroCopyStream(&message, &stream, nullptr);
  };
  Legacy legacy;
  if (!read(legacy.header)) throw Error("cannot read what the previous process left");
  for (const int store : legacy.header.stores()) legacy.stores.emplace_back(store);
  for (handover::Connection state; read(state);) {
    UniqueFd application(state.has_application_socket() ? state.application_socket() : -1);
    legacy.connections.push_back({std::exchange(state, {}), std::move(application)});
  }
  return legacy;
}

void become_successor(const Path& program, Legacy legacy) {
  const UniqueFd file(check_errno(::memfd_create("legacy", MFD_CLOEXEC), "make a file in memory"));
  std::vector<int> kept{file.get()};
  for (const UniqueFd& store : legacy.stores) legacy.header.add_stores(kept.emplace_back(store.get()));
  protobuf::io::FileOutputStream stream(file.get());
  bool is_whole = protobuf::util::SerializeDelimitedToZeroCopyStream(legacy.header, &stream);
  for (auto& [state, application] : legacy.connections) {
    if (application) state.set_application_socket(kept.emplace_back(application.get()));
    is_whole &= protobuf::util::SerializeDelimitedToZeroCopyStream(state, &stream);
  }
  if (!stream.Flush() || !is_whole) throw Error("cannot write down the connections for the next process");
  ::lseek(file.get(), 0, SEEK_SET);
  ::setenv(kVariable, std::to_string(file.get()).c_str(), 1);
  replace_process(program, kept);
}

}  // namespace seawall::gateway
