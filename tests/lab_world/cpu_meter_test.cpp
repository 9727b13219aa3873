#include "lab/run/cpu_meter.hpp"

#include <gtest/gtest.h>

namespace seawall::lab::run {
namespace {

using history::Role;

history::RoleCpu of(const history::CpuUsage& usage, Role role) {
  const auto found = std::ranges::find(usage.roles, role, &history::RoleCpu::role);
  return found == usage.roles.end() ? history::RoleCpu() : *found;
}

TEST(CpuMeter, GivesNodesWhatRanForThemOnTheWiresThreads) {
  const CpuReading before{
      .threads = {{"1", {Role::wire, 10s}}, {"2", {Role::site, 5s, 1s}}, {"3", {Role::site, 9s}}},
      .borrowed = {{Role::site, 6s}}};
  const CpuReading after{
      .threads = {{"1", {Role::wire, 14s}}, {"2", {Role::site, 7s, 4s}}, {"4", {Role::site, 1s}}},
      .borrowed = {{Role::site, 8s}, {Role::flood, 1s}}};
  const history::CpuUsage usage = usage_between(before, after);
  EXPECT_EQ(of(usage, Role::wire).cpu_s, 1);
  EXPECT_EQ(of(usage, Role::wire).busiest_thread_s, 4);
  EXPECT_EQ(of(usage, Role::flood).cpu_s, 1);
  EXPECT_EQ(of(usage, Role::site).cpu_s, 5);
  EXPECT_EQ(of(usage, Role::site).busiest_thread_s, 2);
  EXPECT_EQ(of(usage, Role::site).waiting_s, 3);
}

TEST(CpuMeter, KnowsTheLabsThreadsByName) {
  std::thread([] {
    ::pthread_setname_np(::pthread_self(), "lab-recorder");
    for (timespec used{}; used.tv_nsec < 50'000'000;) ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    const CpuReading reading = read_cpu({}, {});
    const auto own = reading.threads.at(Path("/proc") / std::filesystem::read_symlink("/proc/thread-self"));
    EXPECT_EQ(own.role, Role::recorder);
    EXPECT_GE(own.running, 50ms);
    EXPECT_GT(reading.cores, 0);
  }).join();
}

}  // namespace
}  // namespace seawall::lab::run
