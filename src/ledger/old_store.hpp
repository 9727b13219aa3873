// Brings in stores 1 and 2, which were RocksDB databases. Both have every update in their log, and differ
// only in how far their index lags, so the log is all that is read.
#pragma once

#include "base/files.hpp"
#include "ledger/voter/book.hpp"

namespace seawall::ledger {

/// If `directory` has such a store, merges it into the book and then deletes its files. It can be interrupted
/// and run again. One that is damaged is a DiskError, unless other voters have copies: then what can be read
/// is taken, and the files are moved to `directory`.damaged.
void import_old_store(const Path& directory, bool has_copies, Book& book);

}  // namespace seawall::ledger
