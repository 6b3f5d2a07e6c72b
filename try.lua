local reqs, n = {}, 0
function init(args)
  for i=1,4000 do
    local w, above, last = 16, "80", "10m0s"
    if args[2]=="varied" then w=math.random(32); above=tostring(72+23*math.random()); last=tostring(math.random(60000,600000)).."ms" end
    local f=math.random(0,200-w)
    reqs[i]=wrk.format("GET","/v1/readings?above="..above.."&format=json&kind=pressure&last="..last.."&subregions="..f.."-"..(f+w-1),{Authorization="Bearer "..args[1],["User-Agent"]="wrk",["Levee-Progress"]="1"})
  end
end
function request() n=n%4000+1; return reqs[n] end
