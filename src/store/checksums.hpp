// etcd's database has no checksums, so each key has one beside it, under "/sum/KEY". A write changes both
// together, and a read checks one against the other.
//
// 0.2.0 keeps none. Every leader begins by writing its term, so the checksums count only while that of the
// term is right. A leader that finds otherwise makes them all anew.
#pragma once

#include "store/etcd_client.hpp"

namespace seawall::store {

constexpr const char* kTermKey = "/term";

struct Reading {
  std::vector<Entry> entries;
  bool has_checksums = false;
  std::optional<std::string> damaged_key;
};

/// These throw Error as EtcdClient does.
Reading read_checked(const EtcdClient& etcd, const std::string& prefix);
/// Takes the data as it is. `term` is that key's entry, which has no checksum yet.
void renew_checksums(const EtcdClient& etcd, const Entry& term);
/// Has the next leader renew them.
void void_checksums(const EtcdClient& etcd);

Write with_checksums(Write write);

}  // namespace seawall::store
