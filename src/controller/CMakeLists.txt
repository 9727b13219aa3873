seawall_library(controller admission attacks filter flows ledger node rollout steering store)

foreach(file index.html style.css main.js attacks.js clients.js map.js panels.js draw.js)
  string(MAKE_C_IDENTIFIER dashboard_${file} symbol)
  seawall_embed(controller ${symbol} dashboard/${file})
endforeach()
