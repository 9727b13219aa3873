// etcd's database has no checksums, so each key has one beside it, under "/sum/KEY". A write changes both
// together, and a read checks one against the other. A Digest covers all the checksums, except the term's and
// those of its own parts.
//
// Every leader begins by writing its term, so the term's checksum shows what the last leader kept. A leader
// that finds an older format makes what is missing.
#pragma once

#include <memory>

#include "store/digest.hpp"
#include "store/etcd_client.hpp"

namespace seawall::store {

constexpr const char* kTermKey = "/term";

enum class Format : std::uint8_t {
  plain = 0,      ///< Of 0.2.0. The term's checksum is missing or wrong.
  checksums = 1,  ///< Of 0.3.0.
  digest = 2,     ///< The term's checksum is followed by a space and this number.
};

struct Reading {
  std::vector<Entry> entries;
  Format format = Format::plain;
  std::optional<std::string> damaged_key;
};

/// These throw Error as EtcdClient does, and if `term`, which is that key's entry, is no longer stored.
/// Only a read of the whole store checks the digest.
Reading read_checked(const EtcdClient& etcd, const std::string& prefix);
/// Replaces `term` with `next`, and brings a store in that format up to date. Null if the store is damaged.
std::shared_ptr<Digest> begin_term(const EtcdClient& etcd, Format format, const Entry& term,
                                   const Entry& next);
void write_checked(const EtcdClient& etcd, Digest& digest, const Entry& term, Write write);
/// Has the next leader take the data as it is.
void void_checksums(const EtcdClient& etcd);

Write with_checksums(Write write);

}  // namespace seawall::store
