-- Keeps wrk well under the origin's cap. The argument is the pause between requests, in milliseconds.
function init(args) pause = tonumber(args[1]) or 5 end
function delay() return pause end
